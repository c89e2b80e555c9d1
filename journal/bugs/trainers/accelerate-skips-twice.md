# The loop after `skip_first_batches` was short

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** After `load_state` and `skip_first_batches`, the next epoch lacked its first batches.

**Cause.** Accelerate reads the dataset through a new loader, so the loaded state stayed for the following loop.

**Fix.** The dataset refuses another loader while its `EpochLoader` holds a loaded state.

**Test.** `test_accelerate_may_not_skip_what_a_state_skips`.

**Cost.** Such programs must drop the call. Allowing it would have left the saved position behind during that loop.
