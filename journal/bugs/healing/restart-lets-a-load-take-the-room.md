# A restart let a waiting load take the room for rebuilds

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** All nodes of a full cluster were killed and started beside a load that waited for room. The load then took 140 MB. After two losses, a quarter of the segments stayed lost.

**Cause.** A worker kept nothing until a coordinator told it a figure.

**Fix.** A restarted worker takes no block of a load until it has a figure. A worker with a new folder does not wait, since no epoch has counted on its disk.

**Test.** `RebuildRoom.IsKeptFromALoadThatWaitsThroughARestart`.

**Cost.** A restarted worker may take its first block a heartbeat later.

**What failed.** My first test passed without the fix. It looked at the disks only after the load had given up.

**What remains.** A coordinator tells 0 for one heartbeat to a worker that its last review did not count.
