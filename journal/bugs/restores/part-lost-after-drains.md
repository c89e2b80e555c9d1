# A part in a backup was lost once its document's holders had been drained

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A backup had part 0 of 2. The dataset became whole, and three workers were retired. After a restore
the part could be neither found nor sent again, though all its blocks were there.

**Cause.** Once parts are joined, only the whole dataset's document is healed.

**Fix.** The search for a lost document cuts the part out of the joined one: the run of blocks that has the part's
digest, with their files and keys.

**Test.** `test_a_part_is_found_in_the_dataset_that_it_became` in `tests/faults/test_restore.py`.

**Not taken.** Healing the parts' documents would add up to 10,000 blobs to a dataset for ever, and would not help those
that are lost already.
