# `health` passed just after `--copies` was raised

**Found by** an independent tester (a model), in recorded runs.

**How it showed.** Metadata hosts without workers restarted with `--copies 3`. For six seconds `health` passed, although each block had three of four copies.

**Cause.** The old healer's claim outlives it, and no worker had changed, so its last report still counted as current.

**Fix.** A report says for how many copies it was made. It is not current for a coordinator that wants more.

**What else was weighed.** The number could be part of the situation's hash. But drains go by that hash too, and would stand still while the hosts restart one by one with different numbers.

**Test.** `test_health_does_not_pass_by_the_earlier_number`.

**Cost.** While the hosts have different numbers, `health` fails on those with more than the healer's.
