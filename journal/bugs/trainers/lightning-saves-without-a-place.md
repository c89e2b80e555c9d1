# Lightning saved checkpoints whose place was unknown

Severity: wrong answer. Fixed in 0.5.0.

**Found by** a review (by a model) of the faults that this journal had admitted.

**How it showed.** One from within an optimizer's step repeated that step. One after an error in `setup` replaced the good checkpoint with an empty one.

**Cause.** Lightning counts a step after the weights have changed, and calls `setup` before it reads a checkpoint.

**Fix.** The callback refuses both saves, so the earlier checkpoint stays. After an error it raises that same error, with a note.

**Test.** `test_no_checkpoint_is_saved_within_an_optimizers_step` and `test_an_error_in_setup_does_not_replace_the_checkpoint`.

**Cost.** It adds up the weights' version counters at each step. An optimizer that writes through `.data` does not move those, so a save that
the program itself makes within such a step is not seen.
