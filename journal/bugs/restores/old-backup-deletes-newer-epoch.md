# Restoring an old backup deleted an epoch that a newer one had

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** An old backup had a job as queued. After the restore it ran again, failed because its in-place files
were gone, and had the workers delete its blobs. Those were the epoch that the newer backup had as committed.

**Cause.** A failed job always gave up its blobs, though its id may have had a later life.

**Fix.** A job from a backup that fails keeps its blobs and its datasets, and does not expire. Its error says so, and
`eshuf rm` frees them.

**Test.** `test_a_job_that_fails_after_an_old_backup_leaves_its_later_epoch` in `tests/faults/test_restore.py`, and
`ARestoredJobThatFailsKeepsItsBlobsUntilItIsRemoved`.

**Cost.** Such a job's space stays in use until it is removed.

**A wrong guess.** The test first had the job running at the backup. Then it finds its own segments again, and commits.
