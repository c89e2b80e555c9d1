# New keys tore samples that span two tars

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With pictures in one tar and labels in another, eshuf advised `rekey`, which made 100 samples of 50.

**Cause.** Members that lie apart were noticed only within one archive.

**What failed.** Comparing a few samples of each block overlooked stray members in the middle of a tar. Letting any two
extensions stand in for each other overlooked a stray label among pictures.

**Fix.** All old keys go through the same external sort as the new ones, each with its extensions. A key that comes back
with none of them is refused, unless they are formats of one medium.

**Test.** `test_new_keys_tear_no_sample_that_spans_two_tars` and `test_new_keys_overlook_no_stray_member` in
`tests/cluster/test_binary_inputs.py`, and `KeyLedger.FindsTheOneStrayMemberWhetherOrNotItSpills`.

**Cost.** Twice as many keys are sorted and stored. Unrelated tars with equal keys and no extension in common need new
keys separately.
