# WebDataset keys did not fit after memory was lowered

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A job on two WebDatasets that had been loaded on large workers failed on small ones.

**Cause.** The worker that compares keys took a whole blob of them into memory.

**Fix.** It copies the blob to a scratch file, and reads 64 KiB of keys at a time.

**Test.** `test_keys_that_were_cut_for_large_workers_are_compared_by_small_ones`.

**Cost.** The keys are written once more.
