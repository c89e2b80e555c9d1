# An old state at an epoch's tail was refused

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A `StatefulDataLoader`'s state of 0.5.0 gave "42 is no position in 41 records".

**Cause.** Each step since its snapshot counted as a whole batch.

**Fix.** Such a position may pass the end by less than a batch.

**Test.** `test_a_stateful_loaders_steps_since_its_snapshot_may_end_with_a_tail`.
