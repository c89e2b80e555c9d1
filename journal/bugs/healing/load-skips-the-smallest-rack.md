# A load was confirmed with no copy in a rack whose room was kept

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model), who saw it once. It then showed in 4 of 4 runs. No release had it.

**How it showed.** Five machines with disks of 320 MB were in racks of two, two and one. Epochs were made until one waited for room. A load of 20 MB then exited 0,
with 3 to 7 blocks that had no copy in the smallest rack, although about 200 MB were free there. If the other two racks were lost at once, those blocks were gone.

**Cause.** The lone machine keeps most of its free space for rebuilds, and refuses blocks that would take it. The load treated that like a full rack, for which two copies may share another.

**Fix.** A worker's refusal says whether its room is kept, and the placer then gives no other rack a second copy. The load waits, says so, and fails after two minutes.
Reading showed two more ways to the same end. A load gave up a rack's only worker once it was a second late, and a repeated load took leftovers that shared a rack.

**What failed.** I first waited only while the worker's last answer was that refusal. Once it took one block again, those that it had refused avoided it, and shared a rack.

**Tests.** `test_a_confirmed_load_has_a_copy_in_the_smallest_rack`, `RebuildRoom.ALoadDoesNotPassOverARackThatKeepsIt`, and those of `Placer` about racks.

**Cost.** Among three racks, loads now end where the smallest has no more room beside its rebuilds. A pause of a rack's only worker holds up blocks until the worker is missed, which takes 2.5 s.

**Not chosen.** The blocks could have taken the kept room, but then epochs could not be rebuilt. And waiting for any kept byte would have stopped loads at a rack that is simply full,
since each worker keeps a share of what it has free. So room counts as kept once it is more than the disk's reserve.
