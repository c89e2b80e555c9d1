# A torn JSON line swallowed the next record

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A writer died within a line and its next run appended. Unless the cut lay in a string, 99 records
came out of 100, one of them broken.

**Cause.** Only strings were followed in every line, and brackets only in the first and the last.

**Fix.** The scan also counts brackets outside strings, and notes one that opens right after another has closed.

**Test.** `test_json_lines_that_were_appended_after_a_crash` in `tests/local/test_torn_rows.py`. It cuts at every byte.

**Cost.** Four more comparisons for each 64 bytes of JSON lines.
