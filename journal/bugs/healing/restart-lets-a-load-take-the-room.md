# A restart let a waiting load take the room for rebuilds

Severity: failure. Open.

**Found by** an independent tester (a model).

**How it showed.** All nodes of a full cluster were killed and started beside a load that waited for room. The load then took 140 MB. After two losses, a quarter of the segments stayed lost.

**Cause.** A worker kept nothing until a coordinator told it a figure.

**Likely fix.** A restarted worker should take no block of a load until it has a figure.

**Test.** `OpenBug.ALoadThatWaitsThroughARestartLeavesTheRoomForRebuilds`.
