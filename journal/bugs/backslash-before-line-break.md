# Rows with an escaped line break were cut in two

**Found by** an independent audit (by a model).

**How it showed.** Databases export a line break within a field as a backslash and an LF. Each half became a record.

**Cause.** Only quotes could keep a row together.

**Fix.** A line that ends with a backslash is refused if it or the next lacks fields. A `.tsv` file that is read as
lines has no header to compare with, so the next two lines decide.

**Test.** `test_a_line_break_after_a_backslash_ends_no_row` in `tests/local/test_torn_rows.py`.

**Cost.** The table must be exported again. In a table of one column nothing shows it.
