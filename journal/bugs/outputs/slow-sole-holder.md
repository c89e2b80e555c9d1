# A slow sole holder never led to a rebuild

Severity: minor. Fixed in 0.4.0.

**Found by** the simulator, see [rare-seeds.md](../../rare-seeds.md).

**How it showed.** An epoch without spares was read at the pace of a slow machine. The records were right, and the read ended. Seed 2611 at
`032125e` was this bug: its last 65 requests all went to the slow machine, at 0.7 s each.

**Cause.** A segment was rebuilt only when it seemed lost, and one whose holder answers does not.

**Why it stayed open.** One look cannot tell a slow holder from a busy one. All ranks of a trainer read the same segment at about the same time, so
a probe finds each holder slow in its turn. A reader that compares a holder with those before it would blame whichever it reads when a large job starts.

**Fix.** Readers needed no change, since those that wait for a sole holder already call a coordinator every 2 s. Once that has gone on for 4 s, the
coordinator has the holders ahead of the reader check 64 KiB, and some others at the same moment. A holder counts as slow if it takes four times as long as
the others, plus 50 ms, in eight rounds that are a second apart. A load on all is then no sign, and a holder that is overrun for that long gains by a second copy too.
It becomes a suspect, and its segments are rebuilt elsewhere, within the budget for extra work.

The factor was eight at first. Seed 35484 at about `89ca24c5` has a machine that is ten times slower, and one of its eight rounds always fell just short.
In seed 38365 at `8f57883e` the slow machine held the whole epoch, so there was no other holder to compare it with. Any worker now serves for that.

**What is left.** A reader still loses about 15 s. A narrow link without a queue does not slow a probe, since no records cross it.

**Tests.** `Reading.TheSegmentsOfASlowSoleHolderAreRebuilt` and `Reading.NothingIsRebuiltForHoldersThatAreSlowInTurnOrAllAlike` in `sim/reading_test.cc`.
