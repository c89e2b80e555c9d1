# A worker with an old snapshot counted as a restore's witness

Severity: leak. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Two of three machines recorded a revocation. One came back with an earlier snapshot, and the other was off. A restore revived the token.

**Cause.** Most machines were enough, and a snapshot has the id of the disk that knew.

**Fix.** A restore [waits for all machines](restore-believes-outdated-disks.md), unless the operator gives `--machines`.

**Test.** `test_a_restore_waits_beside_a_witness_with_an_old_disk`.

**Not taken.** The coordinators could count the endings, but their folders are mostly lost with etcd's.
