# Beside a finder, Lightning resumed and then trained on nothing

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After a resume from an epoch's last validation, all later epochs had no batch, and `fit` returned normally.

**Cause.** The finder's validation stayed marked as run. So the resumed epoch was done before its first step, and Lightning never left its state of restarting.

**Fix.** The resume clears that mark.

**Test.** `test_lightning_resumes_from_a_last_validation_beside_a_finder` in `tests/trainers/test_resume_after_faults.py`.

**Cost.** One more private field of Lightning is set.
