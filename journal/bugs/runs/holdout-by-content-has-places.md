# A holdout by content went by position for two kinds of record

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With `webdataset:rekey`, removing one sample put 219 of 229 held-out samples into training. With
Parquet from a filtered pandas frame, it was 465 of 478 rows.

**Cause.** A new key is a hash of the sample's place, and pandas stores the numbers of rows as `__index_level_0__`. Both
are among the bytes that decide.

**Fix.** Both are refused with a holdout by content, with a way to get lasting records. Leaving those bytes out of the
draw would need every worker to parse records that it may hold only in compressed form.

**Test.** `test_new_keys_allow_no_holdout_by_content` in `tests/cluster/test_binary_inputs.py`.
`test_the_stored_numbers_of_rows_allow_no_holdout_by_content` in `tests/parquet/test_parquet_schemas.py`.

**Cost.** Such data must be written once more. A named index is a column like any other, so it must not be renumbered.
