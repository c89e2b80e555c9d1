# A maintenance that had just ended let a node stop undrained

**Found by** an independent tester (a model).

**How it showed.** Nodes got SIGTERM within 2 s of `maintain --for 0s`, and the coordinator then paused for 5 s. They stopped with every copy of a dataset.

**Cause.** A node keeps its last news of a maintenance for when no coordinator answers, and nothing outdated that during the drain. The fix for notices that were given up had brought this.

**Fix.** Any answer that the drain is under way ends that news. It can still be 2 s old if no coordinator answers at all after SIGTERM.

**Test.** `tests/operating/test_ended_maintenance.py`.
