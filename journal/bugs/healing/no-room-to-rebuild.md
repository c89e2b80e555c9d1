# Full disks left epochs without spares unreadable

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** Six disks were filled with such epochs and two machines lost. The rebuilt segments filled the others,
and the later epochs could not be read.

**Cause.** No room was kept for rebuilds.

**Fix.** Jobs and loads leave room for what the fullest machines hold of those epochs. Room that one disk lacks is kept
on the others.

**Test.** `Losses.EpochsWithoutSparesLeaveRoomToBeRebuilt`.

**Cost.** See [good-copies.md](../../good-copies.md): much on six machines, 2.6% on 100.

**What failed.** The first rule assumed that machines hold shares like their sizes, and one epoch of 16 was still lost
when they did not. It also kept the same share of every disk: an independent tester (a model) found that beside one
small disk, 300 MB of epochs blocked 8 GB. No disk now keeps more than all that may need rebuilding.

Room that the remaining disks could never offer is not kept either, since that only stopped loads.

That was [not yet enough](small-disk-stops-jobs-and-loads.md) beside one far smaller disk.
