# A restore failed a job that had committed before a withdrawal

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model), in [an earlier fix](../teams/queued-job-outlives-unshare.md).

**How it showed.** A job was under way at the backup, and committed. Its token or share then ended, or its dataset was removed. After a restore it failed.

**Cause.** Nothing recorded that the commit had come first.

**Fix.** A withdrawal leaves a mark on the workers for each committed job that it touches, and a job with that mark needs no rights.
I first marked the jobs that a withdrawal fails instead. That would give a withdrawn dataset to any job that had missed its mark, such as one that only another backup has.

**Test.** `test_a_job_from_a_backup_runs_only_if_it_had_outrun_the_withdrawal`.

**Cost.** 64 bytes on each worker for each such job. A job on files whose root is withdrawn still cannot run again.
