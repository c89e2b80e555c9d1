# A small dataset that was repeated often waited for ever for room

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A dataset of 0.6 MB with `--repeat 700` makes 421 MB. On eight empty disks of 346 MB the job logged
`job_gives_way` every 3 s, without end.

**Cause.** A block was one slot, and a run has whole slots. So all 700 appearances of the one block were one run on one disk.

**Fix.** A block that appears more than 16 times, and fills more than a cell, has several slots. A worker needs to know nothing of that:
the later appearances are described as those of an epoch that starts later, with higher numbers. The slots follow from the job's cells and
the blocks' sizes, so every driver finds the same. The order does not change.

To refuse such jobs would have been less work, but they fit the documented sizes.

My first form gave all blocks of a dataset as many slots as the mean one needed. A second tester (a model) showed that one large block among 899 tiny ones
still never fitted, and that a block of 1,000 files in place cost eight times the CPU. So each block goes by its own size, and one in place has slots of up to 32 MB.

**Tests.** `FullDisks.OneLargeBlockAmongManySmallOnesIsRepeatedBeyondTheSizeOfADisk` and `FullDisks.OneBlockIsRepeatedBeyondTheSizeOfADisk`. `FullDisks.SharingOutABlocksAppearancesChangesNoByte` compares such
epochs with the definition, with fractions, holdouts, exclusions, sequels and rebuilds.

**Cost.** Such a block is read once for each slot, which is at most once for every 16 times that it is written.
