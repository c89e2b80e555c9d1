# A comma in a name was taken for the separator

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** With the header `Name, Vorname;Wert`, quoted fields after a semicolon were torn.

**Cause.** The header alone chose the separator.

**Fix.** The first rows settle it, and the manifest names it. See [text-checks.md](../../text-checks.md).

**Test.** `test_the_rows_settle_a_separator_that_the_header_leaves_open` in `tests/local/test_text_inputs.py`.

**Cost.** If two separators fit, one must be named.
