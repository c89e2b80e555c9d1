# `--format tsv` tore a header that had a quoted line break

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With a spreadsheet's heading of two lines, its second line was shuffled as a record, with exit status 0.

**Cause.** Only the rows below the header were checked for open quotes.

**Fix.** A header is refused if it would go on past its line with quotes in force. The refusal names `tsv:quoted` and `tsv:unquoted`.

**Test.** `test_a_quoted_line_break_in_a_header_is_found` in `tests/local/test_torn_rows.py`.

**Cost.** A header in which a name begins with a stray quote may need `tsv:unquoted`.
