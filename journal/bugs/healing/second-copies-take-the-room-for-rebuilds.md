# After two losses, healing took the room for rebuilds

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Six disks were 90% full, and two were lost. Second copies of blocks filled the rest, and a small committed
epoch could not be read.

**Cause.** A block with one copy could use the whole reserve. After N losses there always are such blocks, so the room that was
kept for N losses was never there for them.

**Fix.** While a segment is lost, a second copy leaves the reserve free, and what the rebuild needs of the room that was kept for
it. A block that only leaving workers have still takes any room.

**Tests.** `Room.SecondCopiesLeaveItToLostSegments`.

**Cost.** On disks that full, some blocks stay at one copy until the rebuild has ended, or an epoch that is lost for good is
removed.

**What else was tried or weighed.** At first I left only the lost segments' size free. That passed the tester's case, but in the
simulator the rebuild still found no room, beside its runs and the documents that healing saves anew.
