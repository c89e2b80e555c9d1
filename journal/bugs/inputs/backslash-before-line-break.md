# Rows with an escaped line break were cut in two

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** Databases export a line break within a field as a backslash and an LF. Each half became a record.

**Cause.** Only quotes could keep a row together.

**Fix.** A line that ends with a backslash is refused if it or the next lacks fields. A `.tsv` file that is read as
lines has no header to compare with, so the next two lines decide.

**Test.** `test_a_line_break_after_a_backslash_ends_no_row` in `tests/local/test_torn_rows.py`.

**Later.** The fuzzer of inputs found a file that was refused in small units and accepted whole. A last line without an LF was not
among "the next two lines", unless the first read had the whole file, so a torn last row of a longer file passed. A line now waits for that LF to be added. The first
guess, that a unit's end was taken for the file's, was wrong. `test_a_torn_last_row_is_found_without_a_final_line_feed` shows it.

**Cost.** The table must be exported again. In a table of one column nothing shows it.
