# A finished drain held up `/readyz` again

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A worker had been drained and removed. After the healer's host restarted, its drain waited for a load that had begun much later, and `/readyz` failed on all workers until that ended.

**Cause.** Only the healer's memory knew that the drain had outlived the loads and jobs that could use the worker. It also forgot that whenever the drain waited for anything else, such as a rebooting machine.

**Fix.** The healer's report records it, and the next healer takes it from there. It is forgotten only if data relies on that worker again.

**Test.** `test_a_drain_that_has_ended_waits_for_no_later_load` in `tests/operating/test_risks.py`.
