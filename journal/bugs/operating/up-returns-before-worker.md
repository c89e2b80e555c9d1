# `cluster up` could return before a restarted worker ran

Severity: minor. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** With the coordinator paused, `up` reported success while a worker had not opened its folder.

**Cause.** A worker published its address as soon as it listened, and only coordinators were asked whether it served.

**Fix.** It publishes its address with its first heartbeat, by which time it serves.

**Test.** `test_up_waits_for_a_worker_that_no_coordinator_can_vouch_for`.

**Cost.** None.
