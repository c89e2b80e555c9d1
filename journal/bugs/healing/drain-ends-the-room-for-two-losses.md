# A drain of one of three machines or racks ended the room for two losses

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model), in [an earlier fix](new-rack-stops-all-jobs.md). No release had it.

**How it showed.** Three equal racks were full at 19 epochs. One was drained and replaced by an equal one, and the same disks then admitted 26. After the loss of two racks, 25 to 39 segments could not be rebuilt,
also of epochs from before the drain. An `undrain` did the same, and so did a restart under `--drain-on-term`.

**Cause.** A drain lowered the number of machines or racks that room is kept with. It rose again only if the further loss had its whole margin, which a full cluster lacks once data has left the drained one.
The next job was admitted by the lower number, so it never rose.

**Fix.** The number never falls. A loss of more machines or racks than exist is not tried anyway. A machine without a rack counts as a rack of its own, so naming racks can make them fewer.
Racks are therefore first counted once every worker has one, and until then every loss of racks is promised.

**Test.** `RebuildRoom.IsKeptForTwoOfThreeRacksAfterADrain`. Without the fix, the last rack lacks 2.6 MB of its 8 MB.

**Cost.** A third machine or rack that is too small stops jobs again, if the cluster has had three before. So does a third rack, if the cluster has always had a worker without a rack. Nothing is lost by that.

**What failed.** The same simulated test on three machines without racks passed on the old code, so I left it out. The tester's case on real processes shows that shape.

**Not chosen.** The number could fall once the drained workers are forgotten. But to drain, forget and add is a usual way to replace a machine, and would have kept the bug.
