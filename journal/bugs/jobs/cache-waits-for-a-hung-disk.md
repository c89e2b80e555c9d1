# One hung disk stopped every job on a cache

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A job stayed at 7% until the disk came back, although the healer had read that worker's blocks from the source again.

**Cause.** The worker still answered, so its blocks were never sought. A late run moves only to another holder, and the job knew of none.

**Fix.** A job keeps seeking the blocks of runs that cannot leave a hung disk. If no other worker has them, that also asks the source. The run stays where it is until then, in case the disk is only slow.

**Test.** `MovedBlocks.AJobGoesRoundAnOnlyHolderWhoseDiskHangs`.

**What is left.** While it waits, the job does not say for what.
