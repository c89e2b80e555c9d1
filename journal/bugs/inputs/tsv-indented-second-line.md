# A quoted TSV field was cut before an indented line

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Snippets of code whose second line began with a tab gave 100 records for 50.

**Cause.** That line has as many tabs as a row, and so passed for one.

**Fix.** A line that begins with a tab counts as the rest of an open quoted field.

**Test.** `test_a_quoted_field_may_go_on_after_a_tab` in `tests/local/test_torn_rows.py`.

**Cost.** A stray quote beside a row whose first field is empty needs the quoting named.
