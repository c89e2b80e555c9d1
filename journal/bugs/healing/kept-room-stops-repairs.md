# The room for rebuilds stopped the repairs that it was for

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** On disks that were 37% full, a cache's lost blocks were never read again, so its epoch was never rebuilt. And epochs whose source was deleted kept another dataset at one copy.

**Cause.** Workers checked a reread as they check a load. The lost bytes counted whether or not anything could make them again.

**Fix.** A needed cache's blocks leave only the reserve free. Epochs whose input is proven gone hold no room, and no second copy waits for a rebuild that has failed three times.

**Test.** `RebuildRoom.IsKeptForTheBlocksOfACacheWhichMayUseIt` and `RebuildRoom.IsNotKeptForEpochsThatCannotBeRebuilt`.

**Cost.** If a store is away for long, second copies may take the room that its epochs need once it is back.
