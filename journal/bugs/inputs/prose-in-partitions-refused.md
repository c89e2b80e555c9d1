# Prose in folders such as `lang=en` was refused as a table

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** `lang=en/train_data.txt` was refused for losing the column `lang`, and so was text that began with `{{Infobox}}`.

**Cause.** The fix for [other tables](other-tables-lose-their-partitions.md) took any name with `_data.` for Impala's, and any first brace for JSON.

**Fix.** Impala's names have a digit on both sides of `_data.`, and in a JSON object a quote or a closing brace follows the first one.

**Test.** `test_prose_in_partitions_is_not_refused_as_a_table`.
