# A restore fails an epoch that committed under its second token

**Found by** an independent tester (a model).

**How it showed.** The first token was revoked, the job committed, and the cluster was stopped at once. After a restore the job had failed.

**Cause.** The mark of such a commit reaches the workers up to 5 s later.

**Fix.** None yet.

**Test.** `tests/open/test_open_two_tokens.py` is expected to fail.
