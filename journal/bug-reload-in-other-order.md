# Records in another order passed for the same

**Found by** an independent tester (a model).

**How it showed.** Two folds of labels were loaded in the wrong order. Loading them in the right one said "Already
have", and `audit --input` passed.

**Cause.** The digest is linear in the records' numbers, so equal records can move in opposite directions without
changing it.

**Fix.** Each block also gets a polynomial hash of its records, which joins like the digest, and a repeated load
compares it. An audit with `--input` sums a hash of each record together with its number.

**Test.** `test_labels_in_another_order_are_other_records` in `tests/cluster/test_same_records.py`.

**Cost.** A multiplication for each record at load, and 9 bytes for each block.

**What remains.** Datasets of 0.2.0 and earlier have no such hash, so a repeated load of one is compared as before.
`audit --input` does tell.
