# Sound tables were refused as torn

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A TSV file with a few rows that end in a backslash, a CSV row that ends in one above a blank line,
and a TSV row with an empty first field and an inch mark were refused.

**Cause.** Two such rows with one between them counted as a pattern, a blank line as a short row, and a closing quote
needed no opening one.

**Fix.** The pattern must hold for 32 lines or to the end of the file. Blank lines do not count. An indented line ends a
field only if an earlier line has left one open.

**Test.** `test_sound_rows_are_not_taken_for_torn_ones` in `tests/local/test_torn_rows.py`.

**Cost.** A last field that ends with an escaped line break looks like a row above a blank line, and is taken for that.
