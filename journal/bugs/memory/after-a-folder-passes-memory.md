# `shuffle --after FOLDER` passed `--memory`

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** It took 76 MB of 32.

**Cause.** It checks the earlier folder as `audit` does, which sorts runs of a million records.

**Fix.** The runs follow `--memory`.

**Test.** `tests/local/test_memory_after.py`.
