# A queued job read a dataset after it was unshared

Severity: leak. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A job that was queued at the `unshare` started later, committed, and gave the other team every record.

**Cause.** Shares and tokens were checked only at submission, and roots only while a job ran.

**Fix.** One function, `RequireRights`, checks a job's token and shares. A withdrawal fails the unfinished jobs that have lost those or a root
before it answers, so sharing again revives none. The janitor does the same, in case that coordinator dies or a restore brings a job
back. A driver checks at its start, and its commit is conditional on the records that it checked.

**Tests.** `test_a_withdrawal_ends_the_jobs_that_have_not_committed`, and `test_a_job_from_a_backup_does_not_run_on_a_share_that_has_ended`.

**Cost.** A team's job reads its token and each borrowed dataset from etcd twice more. A withdrawal reads all unfinished jobs. Revoking a
token now fails its jobs, unless `--keep-made` is given.

**Left as it was.** The expiry of a token and the removal of a dataset are no withdrawals, and let submitted jobs finish.

**A second tester (a model) broke this fix.** With 500 queued jobs of 100 shared datasets, a withdrawal made 50,000 reads and failed; a review now
remembers the datasets. Three things are open. A job that two tokens submitted fails with the first. A removed dataset cannot be unshared. And an unfinished job
fails at the upgrade if 0.4.0 had replaced its token with `--keep-made`. The first two were fixed later, and `tests/operating/test_job_rights.py` shows them.
