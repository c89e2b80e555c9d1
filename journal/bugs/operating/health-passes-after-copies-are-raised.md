# `health` passed just after `--copies` was raised

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model), in recorded runs.

**How it showed.** Metadata hosts without workers restarted with `--copies 3`. For six seconds `health` passed, although each block had three of four copies.

**Cause.** The old healer's claim outlives it, and no worker had changed, so its last report still counted as current.

**Fix.** A report says how many copies datasets were owed when all was checked. It is not current for a coordinator that finds more owed, and the healer then checks again.
At first it held only the flag's number. A developer (a model) saw that `undrain` can also raise what is owed, and `health` then passed too.

**What else was weighed.** The number could be part of the situation's hash. But drains go by that hash too, and would stand still while the hosts restart one by one with different numbers.

**Tests.** `tests/faults/test_raised_copies.py`.

**Cost.** While the hosts have different numbers, `health` fails on those with more than the healer's.

**Racks.** In 0.5.0, `health` still passed for 0.6 s after an `undrain` that added a rack while no further copy was owed. The report now holds the number of racks too.
See `test_health_fails_once_an_undrain_calls_for_more_racks`.
