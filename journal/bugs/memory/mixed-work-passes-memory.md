# Mixed work took workers past their memory

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Jobs, loads, downloads and zstd exports together took workers to 66 MB of 64, and exports failed for
want of heap.

**Cause.** Nothing totalled the heap: threads for each core, dictionaries, compressors, and the rows of downloads that
read ahead.

**Fix.** Each is bounded by the worker's memory. See [the entry on slack](../../worker-slack.md).

**Test.** `test_the_smallest_workers_load_shuffle_and_export_within_their_memory`.

**Cost.** A worker uses at most one core for each 16 MB, and downloads read ahead into half of its pool in place of
seven eighths.
