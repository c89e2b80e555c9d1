# Another cluster at a failed host's address ended notices at once

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** The address of a failed metadata host ran another cluster with the same secret. Three nodes with notice logged `node_drained` at once, and their disks took a dataset with them.
That cluster's `cluster stop` reached them too, and it answered a third of the administrator's commands.

**Cause.** The stranger refused the workers' folders, took that for having nothing to wait for, and one coordinator's word was enough. Neither a node's call nor a client's named a cluster.

**Fix.** Each call names its cluster, and a stranger refuses it as if it were down. A refusal of a folder frees a node only if all coordinators give it. See [Keeping clusters apart](../../clusters-apart.md).

**Test.** `test_a_host_that_has_gone_to_another_cluster_is_as_good_as_off`.

**Cost.** All nodes need the same `--coordinators`.
