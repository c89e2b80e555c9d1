# A node gave up its notice at a brief fault

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Three machines had 100 s for a drain of 3 s. When the others were paused for 6 s, or the coordinator for 20 s,
they stopped with nothing moved, and a dataset was destroyed.

**Cause.** So that a whole cluster stops quickly, a node gave up as soon as no other worker took data, or after 15 s without a
coordinator.

**Fix.** A coordinator says that waiting is in vain only if all workers that may come back have given notice. Silence ends a
notice only after three minutes. The 15 s now apply only while the hosts of all coordinators refuse connections, as they do once
their nodes are stopped.

**Tests.** `Notice.OutlastsAPauseOfTheCoordinatorOrOfAllOtherWorkers`.

**Cost.** If the metadata hosts are switched off first, stopping the other nodes takes three minutes.

**What else was tried or weighed.** My first fix also waited if all workers had notice and the coordinators stayed, and it eased
the test of a stopping cluster to fit. A second tester (a model) showed that a cluster with separate metadata hosts then took 3 to
14 minutes to stop. The test is as it was again. Two cases stayed open, since they looked like a cluster that stops.
[Their fix](notice-given-up-for-a-guess.md) replaced these limits.
