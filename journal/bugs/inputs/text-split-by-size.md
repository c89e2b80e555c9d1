# Text that was cut by `split -b` had torn lines

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** Each piece ended within a line, and both halves became records.

**Cause.** A last line without LF gets one.

**Fix.** If names chose the format, a series that is named as `split` names it, with equal sizes, is refused when a
piece lacks its last LF.

**Test.** `test_text_that_was_split_by_size_is_refused` in `tests/local/test_listing.py`.

**Cost.** Whole files that look like such a series need `--format`.
