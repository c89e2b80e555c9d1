# A node that is briefly cut off in a stop waits for its whole notice

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model), on real processes. **Still open.** No data is at risk, and SIGINT ends the wait.

**How it shows.** A whole cluster stopped while one machine was cut off for 8 s. That node used all of its 100 s. With `--drain-on-term` on the metadata hosts too, the stop took 10 s.

**Cause.** Hosts without the flag leave after 5 s, so the node hears no farewell. To it they look like hosts that have crashed, as they do to [a node that was paused](whole-cluster-stops-slowly.md).

**Why it is not fixed.** Nothing was built. To give up without a farewell [has lost data](notice-given-up-for-a-guess.md).
Hosts without the flag could wait 30 s for a silent node, but that would slow their restart beside every node that has just died, and a longer cut would show the same.

**Test.** `OpenBug.AClusterStopsSoonAlthoughNodesAreBrieflyCutOff` is expected to fail.

**Closed** when [the farewells were deleted](../../saying-stop.md).
