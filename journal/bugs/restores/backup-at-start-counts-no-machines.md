# A backup at a starting coordinator counted 4,294,967,294 machines

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `backup` ran while coordinators restarted, and exited 0. `restore` then waited for most of that many
machines, and gave up.

**Cause.** Until it has read the register of workers, a coordinator assumes ever so many. The backup stored that number.

**Fix.** A backup waits for the register, and answers 503 after 10 s without it.

**Test.** `test_a_backup_counts_the_machines_at_a_coordinator_that_is_starting` in `tests/operating/test_revoking.py`.

**Cost.** That wait, just after a start.
