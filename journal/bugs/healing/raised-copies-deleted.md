# Copies from a raised `--copies` were deleted by a lower flag

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A dataset loaded with `--copies 1` got three copies, and an epoch without spares relied on them. One
host with the old flag then deleted two.

**Cause.** The record kept only the flag of the load.

**Fix.** Each change to a dataset's copies records the higher number.

**Test.** `test_the_copies_of_a_raised_flag_stay_when_it_is_lowered`.

**Cost.** A flag that was too high is not undone for the datasets that it reached.
