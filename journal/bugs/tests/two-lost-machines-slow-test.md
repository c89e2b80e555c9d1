# The test of two lost machines took minutes

Severity: minor. Fixed in 0.3.0.

**Found by** a developer (a model), in the times of the tests.

**How it showed.** `test_two_machines_lost_at_once` took 280 s and more, which looked like a stall.

**Cause.** It was none. The test loses two machines of four, and never drained them. They
[still count](../../../docs/copies.md#silent-machines), so a load waits two minutes for a third machine, and says so. The
history of one run showed three such loads in a row, of the team that was in the middle of an upload. No other request
took over 4 s. The test waited for that team at its end.

**Fix.** Once jobs have committed without the two machines, as before, the test drains them, and jobs must commit again.
That checked less, so it [now runs both ways](../../changed-tests-checked.md).
