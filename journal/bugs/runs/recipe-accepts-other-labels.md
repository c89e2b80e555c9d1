# A recipe accepted Parquet with other labels

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With two class names swapped, a struct's fields renamed or a duration's unit changed, `shuffle --recipe`
exited with 0 and gave the same manifest, but other records.

**Cause.** A recipe's `header` covered only the names and types of the top columns, and the rows' bytes were the same.

**Fix.** The new field `types` is a hash of every field's name, type and meaning, which is what a job compares when it joins
datasets. `header` stays as it was, so that earlier recipes still work.

**Test.** `tests/parquet/test_parquet_recipes.py`.

**Cost.** Recipes of 0.4.0 lack the field, and so still accept such files.
