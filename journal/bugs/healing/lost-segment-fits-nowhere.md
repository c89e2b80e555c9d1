# A lost segment fitted on no disk, though together they had room

Severity: failure. Fixed in 0.4.0.

**Found by** `test_healing_leaves_room_to_rebuild_lost_segments`, which failed in about a third of its runs under load, also with 0.3.0.

**How it showed.** After two workers were lost, a rebuild failed every 6 s for ever, and its reader gave up.

**Cause.** Its disks of 20 MB are far smaller than the manual asks, so their reserve does not hold a segment of 3.7 MB. Spares left
3 to 4 MB free on each. Whether one disk had room for each lost segment was chance.

**Fix.** While a lost segment does not fit twice on any disk, the healer moves copies from the emptiest to the others, into their reserve
if need be. Aiming for one and a half times the segment left 2 of 8 runs failing, and sparing the reserve 1 of 8. Deleting spares would
free more, but would need an exception to the rule that no wanted copy is deleted.

**Test.** `FullDisks.RoomIsGatheredForALostSegmentThatFitsOnNoDisk`.

**Cost.** None on disks of the advised size.
