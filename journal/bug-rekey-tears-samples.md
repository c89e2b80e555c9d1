# New keys tore samples that span two tars

**Found by** an independent tester (a model).

**How it showed.** With pictures in one tar and labels in another, eshuf advised `rekey`, which made 100 samples of 50.

**Cause.** Members that lie apart were noticed only within one archive.

**Fix.** For each block, the first and last samples and the one whose old key has the least hash are compared across the
load's files. A key that comes back with none of its extensions is refused.

**Test.** `test_new_keys_tear_no_sample_that_spans_two_tars` in `tests/cluster/test_binary_inputs.py`.

**Cost.** Unrelated tars with equal keys and no extension in common need new keys separately.

**What remains.** Comparing all old keys would double the check of keys, so a few stray members in the middle of another
tar may be overlooked.
