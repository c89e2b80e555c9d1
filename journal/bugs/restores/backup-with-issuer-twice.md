# After a restore into a cleared cluster, no backup could be restored

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Every later backup exited 0, and its restore failed with "a transaction changes ... twice".

**Cause.** etcd then had an issuer of ids both open and closed, and a backup wrote both under one key.

**Fix.** Backups and restores keep one entry for each key, with the later watermark, so the files that 0.2.0 wrote are
restored too.

**Test.** `test_backups_after_a_restore_into_a_cleared_cluster_can_be_restored` in `tests/faults/test_restore.py`.
