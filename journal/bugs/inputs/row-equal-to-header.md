# A row that equalled the header was misjudged

Severity: wrong answer. Fixed in 0.4.0.

**Found by** an independent audit (by a model).

**How it showed.** In files that were joined with `cat`, a repeated header of one name or of numbers became a record. Under any other header, a
record with the same words was skipped.

**Cause.** The joined files and the one file with such a record are the same bytes, and eshuf took the likelier reading.

**Fix.** Such a row is refused, unless a byte order mark stands before it, or the format says `skip-headers` or `keep-headers`. The choice is
stored with each file, so one job may join datasets that chose differently. Files that an earlier release left in place have no choice
stored, and are cut by the old rule.

**Test.** `test_a_row_that_equals_the_header_is_what_the_format_says` and the two after it in `tests/local/test_formats.py`, and
`Input.RowsThatEqualTheHeaderAreCutAsAnOlderVersionDid`.

**Cost.** Joined files need an option, and so does a list of words that holds its own header.
