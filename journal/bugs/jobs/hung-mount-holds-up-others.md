# A hung mount held up other jobs and all rebuilds

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Three jobs on a hung mount kept a job on stored data queued, and did not name the file. One rebuild
that needed the mount kept other epochs from being rebuilt.

**Cause.** Jobs that stood still went on filling the window. Once all workers had failed, the job spoke of missing
workers. A rebuild held its turn without a limit.

**Fix.** Once a run has failed three times on in-place files, and none has been read meanwhile, the job names the file
and does not count in the window. A rebuild then gives up its turn, and is tried again later.

**Test.** `test_jobs_that_wait_for_a_mount_do_not_fill_the_window` and
`test_a_rebuild_that_waits_for_a_mount_holds_up_no_other`.

**Cost.** Others wait for those three failures, which take up to about 25 s. That was not enough:
[a later fix](hung-mount-jobs-keep-their-room.md) takes such jobs out of the line.
