# `job.wait` ignored its timeout

Severity: minor. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With frozen coordinators, `wait(2)` took the client's whole patience.

**Cause.** The deadline was checked only between calls.

**Fix.** The calls run in a thread, and `wait` raises `TimeoutError` at most 5 s after its timeout.

**Test.** `test_a_wait_ends_at_its_timeout_although_no_coordinator_answers`.

**Cost.** That thread may go on trying for the client's patience.
