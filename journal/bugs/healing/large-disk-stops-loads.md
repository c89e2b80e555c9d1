# Beside one large machine, the room for rebuilds stopped loads

Severity: failure. Fixed in 0.3.0.

**Found by** a developer (a model), by reading, after [a like bug](small-disk-stops-jobs-and-loads.md).

**How it showed.** With one large disk and two far smaller ones, a few epochs without spares made loads fail, although
the large disk was nearly empty.

**Cause.** All that was free on the small disks was kept for the loss of the large one. The rule that gives up such room
applied only to a second loss.

**Fix.** No room is kept for the loss of a machine that is over four times as large as all others together. It is still
kept for the loss of the others.

**Test.** `Losses.TheRoomForRebuildsBesideOneLargeDiskStopsNoJobAndNoLoad`.

**Cost.** If that machine is lost, its epochs without spares may wait for new workers.
