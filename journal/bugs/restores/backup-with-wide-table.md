# A backup with one wide table could not be restored

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `backup` exited 0. `restore` was refused for the size of a request, before any name, team or token
had come back.

**Cause.** A part's record holds its header twice, the backup has it in hex, and a request may have 1 MiB.

**Fix.** The command sends a wide value in pieces, which wait in etcd until the entry that counts them arrives. The file
is as before, so earlier backups are restored too.

**Test.** `test_the_widest_table_is_restored_and_so_is_the_rest` in `tests/faults/test_restore.py`.
