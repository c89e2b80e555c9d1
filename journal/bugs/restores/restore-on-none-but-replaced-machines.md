# A restore that hears only replaced machines undoes what the new ones recorded

Severity: leak. Fixed in 0.6.0.

**Found by** a developer (a model), during [another fix](restore-believes-outdated-disks.md). The guarantees had excused it as a limit.

**How it shows.** A cluster of one machine is backed up. That machine goes off, a new one joins, the old one is drained, and a token is revoked. Then the metadata and the
coordinator's folder are lost, the new machine is off, and the old one is back. The restore succeeds, and the token works until the new machine is heard.

**Cause.** Nothing that the restore can read was written after the old machine went off.

**Why no restore can be right.** Take a second history, in which nothing happens after the old machine goes off, but for the same loss. The backup, the old disk, the empty etcd and the empty
folder are the same in both, byte for byte. In the second, the restore must succeed and the token must work, since it is the plain restore of a whole cluster. So a restore does the same in the first.

| way out | why not |
|---|---|
| Confirm no drain or withdrawal without one of each backup's machines. | A cluster whose first machines have died could never confirm one again, and promises 12 and 16 would fail for good. |
| Every restore needs `--machines`. | The count is 1 in both histories. |
| Restore no tokens, shares or roots. | It breaks promise 17 in every restore, and removals and drains are still undone. |
| Keep the endings outside the cluster too. | That needs a store that eshuf does not have. |

**Open.** Only the operator can tell the two apart, by starting today's machines before the restore. One disk that has heard of them is enough to make it wait.

**Test.** `test_a_restore_on_none_but_replaced_machines_revives_no_token` is expected to fail.

**Closed** when [restores began to open closed](../../restore-opens-closed.md).
