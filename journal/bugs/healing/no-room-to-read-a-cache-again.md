# No room was kept to read a cache again

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** After two of four machines were lost, an epoch of a cache could not be read, although its source was unchanged.

**Cause.** A rebuild first stores the cache's lost blocks, and room was kept only for the segments.

**Fix.** A cache is in [the account of room](../../room-for-rebuilds.md) while an epoch that can be rebuilt is made from it. A job on any other cache claims that room too.

**Test.** `RebuildRoom.IsKeptForTheBlocksOfACacheWhichMayUseIt` and `Headroom.ACacheNeedsRoomOnlyOnceAJobUsesIt`.

**Cost.** On three machines, one disk must hold a cache and its epochs. So `shuffle --cluster` compresses from smaller inputs on.
