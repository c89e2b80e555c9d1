# Copies on a disk that has failed its test still count

**Found by** an independent tester (a model).

**How it showed.** A disk's syncs failed, and so did all reads that the page cache could not serve. A last part and a repeated load were confirmed with two
sound copies of three. Three such disks in turn, 25 s apart, lost a dataset.

**Cause.** Since [an earlier fix](load-counts-dead-disk.md), such a worker is asked what it has, and its answer counts. It reads only the end of each blob, which the page cache serves.

**Fix.** None yet.

**Test.** `tests/open/test_open_failing_disks.py`, with a read-only disk.

**What failed.** My first tests of the healer passed without a fix. A failing disk reports no room, so evening out the disks moved its blocks away.
