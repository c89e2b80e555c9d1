# Copies after one loss, or for a drain, took the room for rebuilds

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Two losses 35 s apart left epochs unreadable, where the same two at once did not. A drain said that its worker could go after its data had taken that room.

**Cause.** Copies left room only for segments that were lost already, and nothing reported a lack.

**Fix.** Every copy asks [the account of room](../../room-for-rebuilds.md). A lack is a problem of `health`, and the drain of a live worker waits for it.

**Test.** `RebuildRoom.IsKeptOnUnequalDisksAndRacksAndForOneLossAfterAnother`, `RebuildRoom.ALackOfItFailsHealthAndHoldsUpADrain` and `RebuildRoom.AReadThatWaitsForItSaysSo`.

**Cost.** On a full cluster, blocks stay at two copies after a loss until there is more room.

**What failed.** My first version counted a worker as lost only once it had left a question open. The healer does not ask one that is probably gone, and made 60 MB of second copies in the 1.2 s between.
