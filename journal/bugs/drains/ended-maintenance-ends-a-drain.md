# A maintenance that had just ended let a node stop undrained

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Nodes got SIGTERM within 2 s of `maintain --for 0s`, and the coordinator then paused for 5 s. They stopped with every copy of a dataset.

**Cause.** A node kept its last news of a maintenance for when no coordinator answers. The fix for notices that were given up had brought this.

**First fix.** Any answer that the drain is under way ended that news. It could still be 2 s old if no coordinator answered at all, and any age on a node that had been cut off.

**Fix.** Such news counts only if it came with [the farewells](whole-cluster-stops-slowly.md) of most metadata hosts, after which nobody can change it. `maintain` answers after a second, so what a stopping host confirms is in its last word.

**Tests.** `tests/operating/test_ended_maintenance.py`, `test_a_maintenance_that_has_just_ended_excuses_no_drain`, and four in `sim/stopping_test.cc`. Those replace `Notice.NeedsNoCoordinatorForAsLongAsAMaintenanceLasts`, which demanded
the bug: its coordinators crashed, and the node could not tell that from having missed the end.

**Cost.** A node in maintenance whose metadata hosts have crashed, or are out of its reach, waits for them at SIGTERM. `maintain` takes a second longer.
