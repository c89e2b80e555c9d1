# A missing source file held up a job long after it was back

Severity: failure. Fixed in 0.6.0.

**Found by** the simulator, after a change to loads had shifted a test's timing.

**How it showed.** A job on a cache needed blocks from files that were missing for 50 s. A minute after their return, its pass over the source had still not ended.

**Cause.** A worker first reads with little memory, and with nearly all of it if that is refused, since a record may be long. It did so for a missing file too.
The waiting job held that memory, one of its tasks did not let go, and no new pass begins before the last has ended.

**Fix.** A file that cannot be opened gets no second try. Parquet still does, since its helper may have died for want of memory.

**Test.** `MovedBlocks.AJobGoesOnOnceMissingFilesAreBack`. The test that showed it put its files back only once the job had tried a copy of its own, which is a matter of chance.
It now also does once the job has found the holder cut off.

**Not changed.** A long record, or a file with a new time, still asks for that memory. Why that task did not let go was not traced.
