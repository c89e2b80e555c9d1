# Lost racks left no room to rebuild epochs without spares

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Twelve equal workers in four racks took 25 such epochs. After two racks were lost, seven were rebuilt, the disks
were full, and 18 could not be read. The dataset stayed short of copies too.

**Cause.** [The room for rebuilds](no-room-to-rebuild.md) was worked out for N machines, though the promise is for N racks.

**Fix.** The same rule is applied to machines and to racks, and the larger room is kept. One rack is always taken to remain, so one
rack costs nothing, and two keep room for the loss of one. If the others could not take a rack's segments even when empty,
only the room for machines is kept.

**Test.** `Racks.EpochsWithoutSparesLeaveRoomForTheirLoss`, on one to four racks.

**Cost.** On R equal racks of which L may be lost, 1.25 L / (R - L) of the epochs' size: 14% on 20 racks, 125% on four or two, and 250% on
three. A silent rack does not count, so the room grows while one is away, and jobs may wait for it.

**What else was weighed.** Rebuilds can take room that a dataset's copies need, as
[was chosen earlier](second-copies-take-the-room-for-rebuilds.md): a committed epoch must stay readable, while copies come back only as far as there is room.
That order stays. To keep room for the datasets' lost copies too would cost half of four racks' disks. In the test, both fit.

**What the fix broke.** The next tester (a model) gave four machines one rack and left the fifth without. The room for that rack's loss then stopped all jobs and loads at 21% full.
A rack now counts as too large to make up for at 2.5 times the rest, not 4. `Racks.NoRoomIsKeptForTheLossOfOneThatIsMostOfTheCluster` shows it. The loss of such a rack can leave rebuilds waiting for new disks.
