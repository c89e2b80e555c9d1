# A list of `ClassLabel` was refused beside a file of empty lists

Severity: failure. Fixed in 0.3.0.

**Found by** a developer (a model), while fixing [feature-in-list-lost](feature-in-list-lost.md).

**How it showed.** The files were refused together, because the column had class names in only one of them.

**Cause.** Class names belong to the whole column in a stored header, and only a column that was wholly null could take them on.

**Fix.** A column also takes them on if each part that they name is null. Moving the names to those parts would have changed stored
headers. Integers without names are still refused beside integers with them.

**Test.** `test_a_feature_within_a_list_survives_a_file_of_empty_lists` and `test_empty_lists_do_not_hide_that_class_names_differ`
in `tests/parquet/test_parquet_schemas.py`.

**Cost.** Nothing. A struct with two labels, of which a file knows only one, is still refused.
