# Under Accelerate, going back to a checkpoint in one process repeated batches

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model). Its script was lost, so the developer (a model) reproduced it from its name.

**How it showed.** A program that had trained prepared the saved epoch's loader again and called `load_state`. The loader
began at the epoch's start. A `load_state` at a loop's last batch, or in a later epoch's loop, let that loop go on.

**Cause.** Accelerate restores loaders by their order. The new one came after all saved ones, so it got no state, or a file
that an earlier checkpoint had left in the folder.

**Fix.** The first loader's state holds all others, so those loaders get theirs from it. `load_state` ends every open loop
of a prepared loader with an error.

**Test.** `test_accelerate_goes_back_to_a_checkpoint_in_one_process`, also on two ranks, and the tests after it.

**Cost.** If several loaders of one epoch were saved at different positions, such a `load_state` raises an error.
