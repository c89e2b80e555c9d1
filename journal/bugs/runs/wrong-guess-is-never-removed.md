# An epoch that was shuffled on a wrong guess was never removed

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** It outlived `keep_last` if it had other datasets, and the run was resumed just before it. No release had it.

**Cause.** The match listed the run's inputs before the next epoch was submitted.

**Fix.** It lists them afterwards.

**Test.** `test_a_resumed_run_removes_what_it_had_shuffled_on_a_wrong_guess`.
