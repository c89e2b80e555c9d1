# The checker accepted any expiry once a clock had been set

Severity: minor. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** One fault with "clock" in its name switched off the check of `expires` for the whole history.

**Cause.** The check was written so when a clock that was ahead had put an expiry off.

**Fix.** A fault records its clock's error. An expiry may be late by that much, and only after the fault.

**Test.** `test_a_wrong_clock_may_put_an_expiry_off_by_its_error` in `tests/faults/test_checker.py`.
