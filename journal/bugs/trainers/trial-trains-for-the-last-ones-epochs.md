# A trial trained for the last trial's epochs

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A search asked for 1, 3 and 2 epochs, and trained for 2, 1 and 3.

**Cause.** The run read its arguments before the trial had set them.

**Fix.** It reads them when the trainer asks for its schedule.

**Test.** `test_each_trial_of_a_search_has_its_own_epochs_and_batches`.
