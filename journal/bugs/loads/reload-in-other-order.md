# Records in another order passed for the same

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Two folds of labels were loaded in the wrong order. Loading them in the right one said "Already
have", and `audit --input` passed.

**Cause.** The digest is linear in the records' numbers, so equal records can move in opposite directions without
changing it.

**Fix.** Each block also gets a polynomial hash of its records, which joins like the digest, and a repeated load
compares it. An audit with `--input` sums a hash of each record together with its number.

Datasets of 0.2.0 and earlier have no such hash, and were at first compared as before. Refusing their repeats would break
scripts that load at every start. So if the digests agree, the client now reads the stored blocks and hashes them. A part
that is in place must be the very same files anyway.

**Test.** `test_labels_in_another_order_are_other_records` in `tests/cluster/test_same_records.py`, and
`test_a_repeated_load_is_compared_with_the_stored_order` in `tests/cluster/test_stored.py`.

**Cost.** A multiplication for each record at load, and 9 bytes for each block. Each repeated load of an older dataset
downloads it.
