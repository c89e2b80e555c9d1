# A resumed run took the amounts of its validation job

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After its pattern had grown, a run with `repeat=[2]` and a holdout got half its records.

**Cause.** [The same guess](pattern-takes-another-runs-datasets.md) took the newer job with `only_holdout` for the
run's own.

**Fix.** The guess is undone.

**Test.** `test_a_run_on_a_pattern_takes_nothing_from_another_job`.
