# A restore undid a withdrawal that an older backup had given nothing to end

Severity: leak. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** An older backup was restored, `unshare` or `team set --no-roots` succeeded, and a newer backup was restored. The share or the root was back.
So was a root that a `team set --root` had left out.

**Cause.** A withdrawal revokes the random ids of the grants that it finds. Restored metadata lacks those that were given after its backup.

**Fix.** In metadata that has been restored, a withdrawal also adds numbered *sweeps* to the list of revocations, and each grant notes how many came before it.
A sweep ends the earlier shares of one thing with one team, or all of a team's earlier roots but those that it spares.

The other endings need none. A token, team, dataset or job that the metadata lacks gets a 404, and their marks and those of drains do not depend on what a backup has.

| not taken | why |
|---|---|
| Refuse an `unshare` that finds nothing. | It breaks scripts that repeat one, and `team set --root` also withdraws what it does not name. |
| One sweep for each withdrawal. | A backup can hold a sweep that got a 503 and reached no worker. Its number is used again, and the backup's grants would count as later. So a sweep waits until the earlier ones are confirmed, and there are two. |
| Compare the times of the gift and the withdrawal. | The list has only hashes, and clocks may be wrong. |

**Tests.** The first three in `tests/faults/test_restored_grants.py`.

**Cost.** Once a cluster has been restored, `unshare` asks the workers three times in place of once, and a change of roots [five times](half-heard-sweep-ends-kept-roots.md). Each adds 128 bytes to every worker's list, and as much
again for each root. `share` and `team set` take one more read of etcd. A grant has a new optional field.
