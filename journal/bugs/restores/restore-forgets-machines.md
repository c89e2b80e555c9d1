# A restore forgot the machines that were off

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** One of three machines was off during a restore. `health` passed, and a load was confirmed with two
copies. A cluster without teams waited for no machine at all, and confirmed a load with one copy.

**Cause.** The register of workers lies outside the catalog, so no backup had it.

**Fix.** A backup begins with a copy of the register. Before a restore ends, it registers the workers that are not back,
and waits until every coordinator has read the register again. Every restore waits for most machines.

**Test.** `test_a_machine_that_is_off_during_a_restore_is_still_counted` in `tests/faults/test_restore.py`.

**Cost.** A restore takes 11 s longer if a worker is absent.
Backups of 0.2.0 know of no workers, so start all machines before you restore one.
