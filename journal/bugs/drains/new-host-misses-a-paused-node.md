# A host that has just started does not wait for a paused node

Severity: loss. Fixed in 0.6.0.

**Found by** a developer (a model), as a gap in [an earlier fix](host-misses-a-restart.md). **Still open.** It was shown in the simulator, and not tried on real processes.

**How it shows.** A node drains, and its `eshuf node` alone is paused, while its workers run. A metadata host starts meanwhile and gets SIGTERM. It leaves after 5 s, where it should wait for 30 s of that node's silence.
If the drain needs that host's etcd, it waits for the host's return, and its notice can run out with data unmoved.

**Cause.** Only `eshuf node` tells a coordinator of a notice, and the new coordinator has never heard it. The host's node has seen no restart, and every worker is heard, so it has no reason for doubt.

**Why it is not fixed.** To keep every host for the first 30 s of its coordinator would cover it, but slows the stop of every sound cluster that has just started.
Workers could report their node's notice in their heartbeats. That changes the protocol, and was not built.

**Test.** `OpenBug.AHostThatHasJustStartedWaitsForANodeWhoseWorkersAreHeard` is expected to fail.

**Closed** when [the farewells were deleted](../../saying-stop.md).
