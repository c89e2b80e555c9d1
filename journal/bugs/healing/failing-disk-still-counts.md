# Copies on a disk that has failed its test still counted

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A disk's syncs failed, and so did all reads that the page cache could not serve. A last part and a repeated load were confirmed with two
sound copies of three. Three such disks in turn, 25 s apart, lost a dataset.

**Cause.** Since [an earlier fix](../loads/load-counts-dead-disk.md), such a worker was asked what it had, and its answer counted. It reads only the end of each blob, which the page cache serves.

**Fix.** A survey treats its copies like a draining worker's: they are sources, but not good copies. A commit treats the machine like a silent one.

**Test.** `tests/faults/test_failing_disks.py`, with a read-only disk.

**Cost.** One failed test starts the copying of all that the disk holds, with no grace. A repeated load or a last part waits for that.

**What failed.** My first tests of the healer passed without a fix. A failing disk reports no room, so evening out the disks moved its blocks away.
