# pandas' range index was dropped if its name was a number

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A frame whose index was named `0`, as after `set_index(0)`, lost that index's values.

**Cause.** pandas' note gives the name as a JSON number, and only a string counted as a name.

**Fix.** The number's text names the column.

**Test.** `test_a_range_index_may_have_a_number_for_its_name` in `tests/parquet/test_parquet_schemas.py`.

**Cost.** Such files get one more column, so their manifest and their holdout by content change.
