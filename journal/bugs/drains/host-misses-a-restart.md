# A host left under drains that its new coordinator had not heard of

Severity: loss. Fixed in 0.5.0.

**Found by** a developer (a model), in writing the missing test for [the third case of an earlier fix](host-leaves-after-an-early-fault.md). No release had this rule.

**How it showed.** In the simulator, a coordinator restarted 5 s before its host's SIGTERM, while the nodes that drained were silent. The host left after 5 s, although their drains may have needed its etcd.
It was not tried on real processes.

**Cause.** A host learnt of a restart only from a question that failed after its signal.

**Fix.** Each reply says when its coordinator started, and a host stays for 30 s after that has changed. A host whose node has only just started cannot see a change.
So it also stays while its coordinator names a worker that it has never heard, which ends after 30 s.

**What failed.** To keep every host for the first 30 s of its coordinator is simpler, but slows the stop of a sound cluster that has just started.

**Not covered.** A host that has just started [does not wait](new-host-misses-a-paused-node.md) for a node whose `eshuf node` alone has been paused ever since, while its workers are heard.

**Tests.** `Stopping.ARestartedCoordinatorHasTimeToHearOfDrains` and `AHostThatHasJustStartedWaitsAWhileForUnheardMachines`.

**Cost.** A host with the flag stops up to 30 s later after a restart of its coordinator.
