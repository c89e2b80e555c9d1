# `--keep-last` let a fork remove the main run's epoch

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model), in the first fix for forks.

**How it showed.** A fork with `--after` got ahead of a run of plain epochs, whose only epoch was removed. So was that of a branch that 0.4.0 had made.

**Cause.** Any later epoch succeeded a job without recorded ancestors.

**Fix.** An epoch with `--after` succeeds only its ancestors, and the plain epochs before a plain ancestor.

**Test.** `test_keep_last_leaves_the_epochs_of_another_branch`.

**Cost.** An epoch with `--after` stays if its run goes on without that flag, since it looks like a fork. So may one that 0.4.0 made. Remove those with `eshuf rm`.
