# A node gave up its notice at a brief fault

**Found by** an independent tester (a model).

**How it showed.** Three machines had 100 s for a drain of 3 s. When the others were paused for 6 s, or the coordinator for 20 s,
they stopped with nothing moved, and a dataset was destroyed.

**Cause.** So that a whole cluster stops quickly, a node gave up as soon as no other worker took data, or after 15 s without a
coordinator.

**Fix.** A coordinator says that waiting is in vain only if its own machine has given notice, and so have all workers that may
come back. Silence ends a notice only after three minutes, which no spot machine has.

**Tests.** `Notice.OutlastsABriefFaultAndWaitsForNewMachines`. `Notice.WaitsForNothingWhenTheWholeClusterStops` had asserted both
faults, with coordinators that were not stopping. It now puts them on the machines that stop.

**Cost.** If the metadata hosts have no workers, or are stopped first, stopping the other nodes takes three minutes. If they stay
up, the last nodes wait until their time is up. SIGINT and `maintain` avoid both.
