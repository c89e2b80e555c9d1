# A moved cache could not be read again

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A cache was moved to a file of the same size and records, whose blank lines were elsewhere. The load and `health` passed. After a loss the job failed,
and called the file changed.

**Cause.** Blocks note the offset from which a large file can be read again. Those were dropped only if the size had changed.

**Fix.** The repeated load sends the offsets that it has just read from, with the number of the first record at each. A replaced file keeps only the offsets that agree
with those. A file with its old path, size and time loses those that they contradict. Dropping all offsets at any change was simpler, but a cache that was merely copied
would then read each large file from its start after every loss.

**Test.** `test_a_cache_is_read_again_from_a_file_whose_records_lie_elsewhere`.

**Cost.** A moved file loses offsets if the new load cuts it otherwise, as it may once the workers' memory has changed. Reading it again then takes longer.
