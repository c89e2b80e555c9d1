# Eight more loaders broke a resume under Accelerate

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With eight validation loaders, a checkpoint could not be loaded in a later epoch, or gave no batches.

**Cause.** Each loader's state held those of only the last eight loaders.

**Fix.** It holds those of all that still exist.

**Test.** `test_accelerate_resumes_in_a_later_epoch` in `tests/trainers/test_frameworks.py`.

**Cost.** Accelerate keeps every epoch's loader, so these states grow with the square of the number of epochs.
