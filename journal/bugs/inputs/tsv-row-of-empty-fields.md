# Rows of empty fields were dropped from tables with tabs

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** 90 of 100 rows came out, and the rest were counted as blank lines. Later rows changed their numbers.

**Cause.** A tab counted as blank even where it is the separator.

**Fix.** It no longer does. Datasets that an earlier version left in place were indexed without those rows, so the new
rule is a field of each stored file, which theirs lack.

**Test.** `test_a_row_of_empty_fields_is_a_record` in `tests/local/test_torn_rows.py`.
`Input.ATableLeftInPlaceByAnOlderVersionIsCutAsItWas` covers the old datasets.

**Cost.** Such a file now has more records, and so another order.
