# A job that two tokens had submitted failed with the first

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model), in [an earlier fix](queued-job-outlives-unshare.md).

**How it showed.** A trainer restarted with a new token and got the same job. Revoking the old token failed it.

**Cause.** A job named only its first token.

**Fix.** A repeated request adds its token to an unfinished job, unless it is read-only. The job fails once all are revoked.

**Test.** `test_a_job_goes_on_while_one_token_that_submitted_it_is_valid`.

**Cost.** One write for each further token.

**What failed.** A tester (a model) found that a backup may know only the first token, so that a restore failed the job. Each further token now leaves
[a mark](../restores/commit-of-two-tokens-not-witnessed.md).
