# A backup of 0.2.0 drained a worker that had been undrained since

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After the restore, two of four workers were draining, and loads were confirmed with two copies.

**Cause.** 0.2.0 kept a drain under the worker's name. `undrain` deleted that key and the one under its id, but the restore only the latter.

**Fix.** Both use one function.

**Test.** `test_a_backup_of_0_2_0_brings_back_no_drain_that_has_ended` in `tests/faults/test_restore.py`.

**Cost.** Nothing.
