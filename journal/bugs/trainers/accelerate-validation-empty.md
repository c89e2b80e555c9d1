# The first validation after a resume was empty

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With a prepared validation loader, the first pass after `load_state` had no batches.

**Cause.** A loader between two loops was saved as one with nothing left, which is right only for the loader that
trains.

**Fix.** A state says whether a loop was open. Idle loaders start afresh once training has gone on.

**Test.** `test_accelerate_validates_in_full_after_a_resume` and
`test_accelerate_does_not_guess_which_of_two_finished_loaders_trains`.

**Cost.** Where nothing shows which loader trains, the resume raises an error, and the validation loader must be left
out of `prepare`. Each rule that guessed could repeat a whole epoch for some order of calls.
[Watching the optimizer](accelerate-validation-still-empty.md) later made that rare.
