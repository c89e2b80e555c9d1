# Hugging Face's feature of a list was lost after a file of empty lists

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With a first file of only empty lists and a second of `List(Image())`, `load_dataset` found `List(null)`.

**Cause.** A column was described by the first file that agreed in its outermost type.

**Fix.** It is described by the first file that knows the most of its types.

**Test.** `test_a_feature_within_a_list_survives_a_file_of_empty_lists` in `tests/parquet/test_parquet_schemas.py`.

**Cost.** Nothing.
