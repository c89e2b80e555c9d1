# `--format tsv` tore the quoted line breaks of a table with one column

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** 100 texts that pandas had written, of which 50 had two lines, became 150 records.

**Cause.** A line that lacked a quote was refused only if it had fewer tabs than the header. No line has, if there is one column
or no header.

**Fix.** Once a line has left a field open, a table of one column is refused at the next line that lacks a quote. So is one without a
header, if that line's first field closes a quote.

**Test.** `test_a_quoted_line_break_is_found_where_no_line_lacks_a_tab` in `tests/local/test_torn_rows.py`.

**Cost.** Such a table of plain text with two stray quotes needs `tsv:unquoted`.
