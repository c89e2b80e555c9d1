# A resume repeated batches with persistent workers, and under Fabric

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** After a look at one batch and a load, a slow worker read from the epoch's start. Under Fabric, a
state from any loop but the first was dropped.

**Cause.** Workers fetched the start from shared memory, and one that was still in the earlier loop used it up.
`set_epoch` took another number to mean another epoch, but Fabric counts from 0 in each run.

**Fix.** `Position` alone holds an `EpochLoader`'s place, and workers are told each batch's position. `set_epoch` keeps
a loaded state. Other loaders still need shared memory, so there a worker counts its loops, and leaves a start alone
that was loaded after its loop began.

**Test.** `test_a_worker_that_starts_after_a_peek_and_a_load_leaves_the_state`, `test_a_state_of_0_2_0_loads`,
`test_a_loop_resumes_twice_from_any_place` and the model test.

**Cost.** A loop raises an error if a state is loaded while it runs.
