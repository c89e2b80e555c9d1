# A sound cluster's stop takes the whole notice beside a node that stops at once

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model), on real processes. **Still open.** No data is at risk, and SIGINT ends the wait.

**How it shows.** The metadata hosts lack `--drain-on-term`, and SIGTERM reaches every process, as Slurm sends it. If one machine holds nothing or lacks the flag, the others wait for their whole notice.
The tester's stops took 120 s, against 4 to 13 s without such a machine, 2 s if only each `eshuf node` was signalled, and 32 s if the hosts had the flag.

**Cause.** That node exits before the restarted coordinator has heard its worker. The host's last word, 5 s later, therefore names [a worker without an address](stayer-without-an-address.md), which never counts as stopped.

**Why it is not fixed.** Two fixes were considered, and neither was built. To count such a worker as stopped has lost data before.
A host without the flag could stay until its coordinator has given the worker up, as [it does for an unread register](farewell-before-the-register.md). But that holds every such host for 30 s beside a dead worker,
and lets the others give up where they now wait, which was too much to change untested by others just before a release.

**Test.** `OpenBug.AClusterStopsSoonBesideANodeThatStopsAtOnce` is expected to fail.

**Closed** when [the farewells were deleted](../../saying-stop.md).
