# pandas read floats after `int64` was joined with `Int64`

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** One frame had a column of `int64`, and a later one had it as `Int64` with nulls. The shards held the right
integers, but pandas read them as floats, which changes ids above 2^53.

**Cause.** Both are `int64` in Parquet. The shards kept the first file's note for pandas, which names a type without nulls.

**Fix.** A header marks the columns that pandas reads with nulls, since a coordinator joins headers without Arrow. The
first file that has the mark describes the column. A repeated load ignores the mark, which 0.3.0 did not store.

**Test.** `test_pandas_reads_integers_if_any_frame_had_a_type_with_nulls` in `tests/parquet/test_parquet_schemas.py`, and
`Input.AParquetHeaderOf030IsTheSameAsOneThatMarksPandasIntegers`.

**Cost.** A dataset that 0.3.0 stored has no mark. In a job it must come before those with `int64`, or be added again.
One that 0.3.0 made of both kinds of file keeps its note, and refuses a repeated load.
