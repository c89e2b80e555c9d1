# Under a tight quota, a resumed run never passed the next epoch

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With room for two epochs, each restart waited out its patience and raised `QuotaError`.

**Cause.** `epochs` removed only the epochs that its own process had read.

**Fix.** It asks the cluster which jobs `keep_last` is about to remove: those with the same seed, datasets and mixture.

**Test.** `test_a_resumed_run_frees_the_epochs_of_its_first_process`.

**Cost.** A listing of the team's jobs whenever the quota is full.

The first version also compared the sources' `start`, which moves with each epoch, and so found nothing to remove.
