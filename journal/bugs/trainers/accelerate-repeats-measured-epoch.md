# Under Accelerate, a resume repeated a finished epoch that a second loader had read

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A second prepared loader measured the loss after each epoch. After a resume, that epoch was trained on again, without an error.

**Cause.** Both saved states were at the epoch's end, so they counted as the same. The training loader got the other's, and was taken for one that validates.

**Fix.** States that differ in whether they train are not the same, so `load_state` raises. If only one loader is prepared, as the error advises, it gets the state that trains.

**Test.** `test_a_loader_that_measures_an_epoch_does_not_get_it_repeated` in `tests/trainers/test_plain_use.py`.

**Cost.** Such a program must leave its second loader unprepared.
