# Python waited 25 s for a committed epoch beside a frozen coordinator

Severity: minor. Fixed in 0.6.0.

**Cause.** `Job.wait` began with a poll of 20 s, and silence is a right answer to that until it ends.

**Fix.** Polls begin at 0 s and double, so a frozen coordinator costs the usual 5 s, plus about as long as the caller has waited already.

**Test.** `tests/faults/test_frozen_coordinator.py`.
