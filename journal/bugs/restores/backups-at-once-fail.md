# Backups to one file that started together failed

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** 2 of 144 said that their draft did not exist.

**Cause.** Since dead drafts are removed, one backup could remove another's between its creation and its lock.

**Fix.** It is then made again.

**Test.** `tests/operating/test_backups_at_once.py`, which finds it by chance.
