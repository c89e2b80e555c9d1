# A folder of 0.5.0 joined the first cluster that started it

Severity: loss. Fixed in 0.6.0.

**Found by** the developers (models).

**How it showed.** By reading. The other cluster gave it its id and listed its data as orphans, and its own cluster then refused it.

**Cause.** It has no id, and nothing else was asked.

**Fix.** Before it is opened, it shows its worker's id and the owners of its blobs. A cluster in use that knows none of them refuses it. See [Keeping clusters apart](../../clusters-apart.md).

**Test.** `test_a_folder_without_an_id_joins_no_cluster_that_knows_none_of_its_data`.

**Cost.** At its first start after the upgrade, a worker with data waits for a coordinator.
