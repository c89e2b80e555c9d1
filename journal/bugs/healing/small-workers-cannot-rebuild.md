# A smaller worker stopped every rebuild

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After a smaller worker joined, or `--memory` was lowered, an epoch that lost a segment stayed
unreadable. Each rebuild failed with "raise --memory".

**Cause.** A segment must come out byte for byte, so it cannot be cut smaller. Its records could spill, but its keys, 32
bytes a record, had to fit in memory.

**Fix.** A worker sorts such a segment in several passes over its spilled records, each for one slice of the keys. The
rows wait in a checksummed scratch file. A rebuild's partition tasks also keep marks only for the cells that it wants.

**Test.** `JobsEnd.SmallerWorkersRebuildAnEpoch`, and `test_segments_of_large_workers_are_rebuilt_by_small_ones`, also
with compressed records.

**Cost.** Such a rebuild reads the spill once for each pass, and each record by itself. Other tasks make one pass, as
before.

Finer cells for a rebuild would have avoided the spill, but would not have helped a running job.
