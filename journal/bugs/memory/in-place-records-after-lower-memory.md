# In-place records of the promised size failed after memory was lowered

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Rows of 3.9 MB that were added on large workers failed every job on workers of 32 MB, whose limit is
4 MB.

**Cause.** A block that was cut for larger workers is read in batches, which left only half of the task's memory to one
record.

**Fix.** A record may have three quarters, and batches are half as large.

**Test.** `test_the_largest_records_stay_usable_in_place_when_memory_is_lowered`.

**Cost.** More parts in the runs of such blocks.
