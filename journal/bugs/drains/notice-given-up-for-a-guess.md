# A node gave up its notice because it guessed that the cluster was stopping

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model), and left open by [an earlier fix](notice-given-up-at-a-brief-fault.md).

**How it showed.** All workers got notice before a successor was up, or the coordinators were stopped for 15 s. The nodes stopped with most of
their notice left, and what only they held was lost with their disks.

**Cause.** Both look like a cluster that is being stopped, which should be quick. The manual of 0.4.0 promises both things: a node gives up only
"if it could not finish in time", and stopping all nodes at once makes a short outage.

**Fix.** A node no longer has limits for silence or refusals. A metadata host tells its own coordinator when it gets SIGTERM, and stays for 5 s, or while other nodes drain.
A notice ends early only if most coordinators say that they stop too, and that all live workers do. Without a coordinator, a node also stops if it holds no
blob, or has been told that its workers are in maintenance.

With that, the new test showed a second fault: no drain ended while most machines had notice. Their blocks moved, but a document needs half of the
machines or all its copies, and leaving ones took none. Now they make up the half, once all that stay have it.

**Tests.** `tests/operating/test_notices.py`, `Notice.WaitsForASuccessorWhenAllWorkersHaveIt`, `Notice.WaitsForCoordinatorsThatAreStoppedOrSwitchedOff` and
`Notice.NeedsNoCoordinatorForAsLongAsAMaintenanceLasts`. `Notice.WaitsForNothingWhenTheWholeClusterStops` demanded the bug, since it never told the
coordinators. It now stops them too, within the same 3 s.

**Cost,** until [the rule was replaced](whole-cluster-stops-slowly.md). A node with data that is stopped after the metadata hosts, or with hosts that lack `--drain-on-term`, waits for its whole notice, which is 14 minutes with the shipped unit. A metadata host that is stopped
alone takes 5 s. Each node asks a coordinator about maintenance every 2 s. If all workers and most metadata hosts are taken away at once, that
cannot be told from the documented way to stop a cluster.

**What else was tried or weighed.** At first the hosts left after 5 s, and a worker that was silent or in maintenance counted as staying. An independent tester (a model)
showed that ordinary stops then took the whole notice. Taking only SIGINT for a deliberate stop would make each upgrade by the old manual, and each restart of a cluster of one machine,
last 14 minutes. For the second fault I first let a document settle for the machines that stay. The simulator refused that in 6 of 900 seeds, since the leaving
ones may only be rebooting.
