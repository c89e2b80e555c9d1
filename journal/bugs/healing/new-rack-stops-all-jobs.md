# An empty machine in a new rack stopped all jobs

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model). No release had it.

**How it showed.** Four machines in two racks held 20 epochs. A fifth joined in a third rack, and from then on every job waited for disk space.

**Cause.** With three racks, the loss of two is promised. The new machine alone had to hold every epoch, and could not.

**Fix.** The account of room records how many machines and racks it counts on. That number rises only once the further loss would leave enough room. At first it also fell with a drain, which was [a bug](drain-ends-the-room-for-two-losses.md).
Until then jobs and loads go by the earlier promise, and `health` says what is lacking.

**Test.** `RebuildRoom.AnEmptyMachineInANewRackStopsNoJob`, which also restarts the coordinators before and after the promise has risen.

**What failed.** I first judged the room by the healer's account alone. In 1 of 7 seeds the machine joined before that had the latest epochs, and seemed large enough.
Reading all jobs first did not end that: segments that had moved to the machine left the lost bytes before its heartbeat showed them. The room is now judged after both.

**Not chosen.** Passing over every loss whose survivors are too small even when empty needs no record. But a cluster that had lost a machine would then go on filling, and one whose new rack was nearly large enough would still stop.
