# Nodes gave up their drains beside a worker that they had never asked

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model), in [the fix that keeps a host for drains](host-leaves-under-drains.md). No release had this rule.

**How it showed.** The only host was restarted while three holders had notice. Its coordinator restarted during 6 s in which the fourth worker was cut off.
The holders took that for a stop of the cluster, and the dataset was lost.

**Cause.** The new coordinator knew that worker only from the register, which has no addresses. The holders could not ask it, but counted 30 s of its silence.

**Fix.** A worker that cannot be asked never counts as stopped. An address in the register would be more exact, but changes what is stored.

**Test.** `test_a_brief_absence_beside_a_new_coordinator_is_no_stop`. `OpenBug.AClusterStopsSoonBesideADeadWorkerAndANewCoordinator` shows the cost, and is expected to fail.

**Cost.** A stop of the whole cluster can take the whole notice if a worker is down and a coordinator has just restarted, as it does when Slurm signals every process.

**Closed** when [the farewells were deleted](../../saying-stop.md).
