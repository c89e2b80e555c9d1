# A restore undrained a worker that was newer than the backup, and off

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A worker joined after the backup, was drained and switched off. When it booted after a restore, it took data again.

**Cause.** A drain's marks are hashes, which can be looked up only for a known id. The restore looked once, for the backup's workers and the live ones.

**Fix.** In a cluster that has been restored, the janitor follows the marks of each worker when it first hears it.

**Test.** `test_a_worker_that_is_newer_than_the_backup_and_off_stays_drained` in `tests/faults/test_restore.py`.

**Cost.** One read of etcd for each worker, when a coordinator of such a cluster becomes the janitor. The worker can take data for about a second, which is then moved away.
