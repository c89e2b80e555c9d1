# Copies took the room for the next loss while a rebuild ran

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** With `--copies 3`, three machines were lost in turn, and each was drained. About 100 segments stayed lost, although the same losses at once were survived.

**Cause.** No copy waits for a loss that is short of room anyway. A rebuild's runs and segments made the last loss look short for a moment, and the copies of that moment made it so for good.

**Fix.** A loss is given up only if it is short by more than rebuilds can explain: twice what is lost now, a quarter of the largest epoch, and what has only been charged. Otherwise it stops the copies to its survivors.

**Test.** `RoomForCopies.IsNoneWhileARebuildMayHideTheRoomForTheNextLoss`.

**What failed.** A simulated cluster of 4 MB disks did not show the bug. With and without the fix, about 190 kB were left for the last loss.
In 3 of 40 runs that margin was too little, and one or two segments were still lost after a minute. That is not traced.

**Cost.** Spares and third copies also wait for a loss that really is short by less than a quarter of an epoch.

**Not chosen.** If every loss that is short stopped copies, a cluster that had lost one machine could keep its datasets at two copies for ever, for the sake of epochs that it could not rebuild anyway.

**What remains.** The quarter is an allowance for runs that heartbeats show after the account has the rebuilt segments. It is no bound.
