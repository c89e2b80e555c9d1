# A load is charged for a killed load of its part

**Found by** an independent tester (a model).

**How it showed.** A load of 30 MB was charged 179 and refused, when the other had used another coordinator.

**Cause.** The workers' count is by part, and since the fix for clients that report nothing it is charged in full.

**Fix.** None yet.

**Test.** `tests/open/test_open_charged_loads.py` is expected to fail.
