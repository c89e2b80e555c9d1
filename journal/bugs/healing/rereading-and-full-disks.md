# Reading a source again needed one roomy disk, and took the reserve

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A `.gz` of 200 MB was never read again, though 616 MB were free on six disks. In another run the
healer read caches again until every disk was full, and another dataset's epoch could then not be rebuilt.

**Cause.** All lost blocks of a stretch went to one worker. The healer's pass counted as work, which may fill a disk.

**Fix.** If no worker has room for a whole stretch, several take its blocks in turn. The healer's pass leaves the
reserve as a load does, and workers check that for each block.

**Test.** `test_a_file_is_read_again_onto_several_disks` and
`test_the_healer_leaves_the_reserve_when_it_reads_a_cache_again`.

**Cost.** Each of those workers reads the file from its start. On full disks a cache's lost blocks come back only when a
job or a reader needs them.
