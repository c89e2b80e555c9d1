# A rack with new disks never got its blocks back

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model), in 3 of 3 runs. No release had it.

**How it showed.** Three equal racks were filled until a job waited, and one got new disks. Its copies were made again in the other two, and stayed there, although the new disks were nearly empty.
`health` failed. The loss of the other two racks then destroyed the dataset.

**Cause.** On the empty rack, all room was kept for rebuilding the epochs after that very loss. So it was kept from the blocks that those rebuilds need.
Spares were kept from it too, since their dead holder in that rack counted as a copy that the loss would spare.

**Fix.** A block's copy is judged as a spare is: a loss that would take all its other copies does not limit it. Only holders that answer count. No room stops a move from a shared rack to one without a copy.

**Test.** `RebuildRoom.KeepsNoBlockFromARackThatLacksIt`.

**Cost.** A block can now take room that a rebuild would need. `health` tells if it has.
