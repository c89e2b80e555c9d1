# Other callbacks saved before EpochTrainer had noted its place

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A checkpoint at SIGTERM had the weights of one step and the bookmark of the step before. Callbacks saw a wrong `state.epoch`, and the checkpoint of a step that ended an epoch resumed within it.

**Cause.** eshuf's callback ran last, and gave up a pass only after the save.

**Fix.** It runs first, and notes the place as the optimizer steps. Each save also looks whether a callback has ended the epoch, for which the private `_save_checkpoint` is overridden.

**Test.** `test_it_trains_as_the_plain_trainer_and_resumes_from_any_moment`.
