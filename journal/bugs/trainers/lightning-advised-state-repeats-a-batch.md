# Under Lightning, the state that the manual advises repeated a batch

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After an error in `training_step` and a failed resume, a state with `consumed` of 60 went on at 50.

**Cause.** The state had no `before`, so it was taken for one of 0.2.0, which counts a batch that was only fetched.

**Fix.** The user's state gets its own `consumed` as `before`.

**Test.** `test_lightning_does_not_guess_the_place_in_a_checkpoint_without_a_state[error]`.
