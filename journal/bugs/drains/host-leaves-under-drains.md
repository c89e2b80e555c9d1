# The new rule for notices lost data in three more ways

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model), in [the fix for slow stops](whole-cluster-stops-slowly.md). No release had these.

**How it showed.** Notices ran out, and every block was lost, in these cases:

1. A metadata host with notice left under drains that needed its etcd, after a cut of 12 s or one crash of its coordinator.
2. It left because two other hosts stayed, but those could not reach each other.
3. The only worker that stayed was away at the host's farewell, so nobody asked it later, and the rest took the host's restart for a stop of the cluster.

**Fix.** A coordinator remembers each waiting node until that ends its wait or has been silent for 30 s, and the host holds to its coordinator's last word. No host counts as spare any more.
A farewell also names the workers that are away, and nodes ask those too.

**Tests.** `Stopping.AWorkerThatWasAwayAtTheFarewellStillStays` and `AHostStaysForDrainsAlthoughItsCoordinatorRestarts`. In `Notice.WaitsForASuccessorWhenAllWorkersHaveIt`,
the host again has the whole notice and not 10 s, since leaving early is the second case. For that reason too, `test_a_host_stays_while_drains_need_its_member_of_etcd` now goes on until the drain has ended.

**Cost.** A host with notice stays for other nodes' drains even where etcd could do without it.
