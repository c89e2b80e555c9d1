# An ablation of later mixtures removed another run's epochs

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Two unnamed runs shared only their first mixture, and the second removed all epochs of the finished first.

**Cause.** The run's default name came from the first mixture alone.

**Fix.** It comes from each change in the list as the run begins, and the match keeps it. A function is not asked that far ahead, so its runs still need names.

**Test.** `test_a_run_with_other_later_mixtures_removes_no_epoch_of_another`, `test_a_run_stays_one_when_it_resumes_with_more_mixtures`.

**Cost.** An unnamed run that resumes with another list and without its match leaves its last epochs behind.
