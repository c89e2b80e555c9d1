# A restore did not wait for most machines

Severity: leak. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With three new metadata hosts up and the five old machines down, `restore` returned at once, and a
revoked token worked.

**Cause.** The number of machines was lost with etcd, so most machines meant most of those heard.

**Fix.** A backup records the number. `restore --machines N` is for a cluster that has shrunk since. Backups of 0.2.0
lack the number, and are restored as before.

**Test.** `test_a_restore_counts_the_machines_that_the_backup_had` in `tests/operating/test_revoking.py`.
