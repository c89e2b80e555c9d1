# A large categorical passed `--memory` before it was refused

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A dictionary of 120 MB took 425 MB under `--memory 250MB`.

**Cause.** Its values were counted, but not their bytes, before they were copied twice.

**Fix.** A dictionary's page that is too large to become categories is not decoded.

**Test.** `test_a_large_categorical_is_not_copied`.

**Cost.** None. The page itself is still read once.
