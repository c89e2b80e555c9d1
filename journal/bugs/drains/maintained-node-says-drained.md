# A node in maintenance logged `node_drained` with all its data

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** At SIGTERM such a node rightly moves nothing. But it logged the event that tells an operator that its disk may be taken away.

**Cause.** The coordinator's reply said only that nothing was awaited.

**Fix.** The reply also says that a worker is in maintenance, and the node then logs `node_in_maintenance`.

**Test.** `test_a_node_in_maintenance_stops_without_a_drain` in `tests/operating/test_notices.py`.
