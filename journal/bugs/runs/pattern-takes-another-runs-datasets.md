# A run on a pattern trained on another run's datasets

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A run on `web-*` that began at epoch 1 silently got only `web-a`, twice, after another run had used
that with the same seed.

**Cause.** To keep a resumed run's match, `epochs` took the newest job of that seed and number on a subset of the
datasets. Nothing shows whose job that is.

**Fix.** The guess is undone.

**Test.** `test_a_run_on_a_pattern_takes_nothing_from_another_job`.

**Cost.** None, now that [the state says what was matched](pattern-matched-anew.md).
