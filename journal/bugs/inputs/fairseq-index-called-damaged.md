# fairseq's sound index was called damaged

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** It has Megatron's magic and version, but no list of documents. The refusal spoke of 103079215149 bounds.

**Cause.** Only Megatron's layout was known.

**Fix.** An index of just that size is named as fairseq's, with the format that reads its file.

**Test.** `test_fairseqs_index_is_named_with_the_way_to_read_its_file`.

**Cost.** None.
