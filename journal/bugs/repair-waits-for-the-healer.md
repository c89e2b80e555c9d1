# A repair that loses a worker waits for the healer

**Found by** an independent tester (a model).

**How it showed.** It took 61 s, and failed if the worker was in maintenance.

**Cause.** The new check of a repair's copies refuses, and the client only repeats its list.

**Fix.** None yet.

**Test.** `tests/open/test_open_repairs.py` is expected to fail.
