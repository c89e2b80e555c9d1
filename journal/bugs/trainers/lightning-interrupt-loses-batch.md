# Under Lightning, an interrupt during a batch's transfer lost that batch

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A run that resumed from `OnExceptionCheckpoint` trained on 110 of 120 records.

**Cause.** The loader has counted the batch by then, but Lightning's counters do not yet show that it was fetched.

**Fix.** With each batch, the loader notes how many Lightning has trained on. If a checkpoint has that same count, the
resume goes back by one batch.

**Test.** `test_lightning_resumes_after_an_error_in_the_transfer_of_a_batch`.

**Cost.** States under Lightning gain the field `step`.
