# A rollback undoes an undrain

Severity: minor. Open.

**Found by** an independent tester (a model), in a change that had not landed yet.

**How it showed.** After a drain, a snapshot of etcd, an `undrain` and a rollback, the worker drained again.

**Cause.** Rolled-back disks keep `restore/drain/WORKER`, which then counts as a drain that was given since the metadata went back.

**Fix.** None yet. The end of a generation could delete those keys, but the workers' marks can come before the rollback is noticed, so they must wait for that too.

**Test.** `test_a_rollback_undoes_no_undrain`.
