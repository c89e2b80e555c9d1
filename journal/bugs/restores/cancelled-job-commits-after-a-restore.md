# A cancelled job committed after a restore, and `--keep-last` removed the run's only epoch

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A job with `--keep-last 1` was unfinished in the backup, and cancelled afterwards. The workers started after the restore, ran it and committed it, which removed the epoch before it.
Seconds later they were asked what they remembered, and it was removed too. After `vote-empty` the same happened in 8 runs of 14.

**Cause.** A worker gets tasks from its first heartbeat, but only the janitor asked it for its finished jobs, every 5 s.

**Fix.** In metadata that has ever gone back, a job that was not submitted just now asks the live workers before it commits, and is removed if one remembers its end.
Keeping workers out until both their lists had been read would have let one hanging disk keep its worker's copies from every read.

**Test.** `test_workers_that_start_after_a_restore_commit_no_cancelled_job_and_stay_drained`.

**Cost.** A job that had to queue checks the metadata's generation at its commit, and in such a cluster makes one more call to each worker.
