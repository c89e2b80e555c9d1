# A resumed run with changing mixtures filled its quota

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** After two restarts, a run with `keep_last=2` ended with `QuotaError`.

**Cause.** The cluster counts each mixture separately, and the package removed only the jobs that its own process had
submitted.

**Fix.** A process first looks for the jobs of its run's earlier epochs: those with `keep_last` and the same seed, number,
datasets, starts, repeats and holdout.

**Test.** `test_a_resumed_run_of_phases_removes_its_own_earlier_epochs` in `tests/order/test_takedowns.py`.

**Cost.** One listing of jobs for each process.

**Second fix,** after another independent tester (a model) tried the first. The first fix removed the epoch of another run
that differed only in its exclusions and `keep_last`. Those must now be equal too. So a run that is resumed with more
exclusions leaves its earlier epochs, as it does without `mixture`.
