# A new cluster stored its data on another cluster's workers

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A failed host's address became a host of a new cluster with the same secret. The old workers still called it, and were admitted. Datasets of its first seconds had blocks only there, and were damaged once it refused those workers.
With one host it said that it had lost its metadata, and `restore --afresh` took the workers over.

**Cause.** Empty metadata admitted any folder with its secret, and a refused worker stayed live until it was missed.

**Fix.** A coordinator hears only workers with its own `--coordinators`. A refused worker is out at once, and a worker refuses a load whose pass names another cluster. See [Keeping clusters apart](../../clusters-apart.md).

**Test.** `test_a_host_that_has_gone_to_another_cluster_is_as_good_as_off`, in which the new cluster must count one worker, and be usable.
