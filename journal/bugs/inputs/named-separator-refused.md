# `csv` and `csv:semicolon` were never mixed

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A job on a `csv` dataset of 0.2.0 and a later `csv:semicolon` one failed with "the formats differ". So did
such parts, and a repeated load that named the separator.

**Cause.** Formats were compared by name, although `csv` with the header `a;b` is `csv:semicolon`.

**Fix.** A name may state the separator that the other's header shows anyway. With a header such as `Name, Vorname;Wert`,
0.2.0 took the comma and may have torn quoted fields, which a coordinator cannot check. That stays refused, and the message
now says what to do. `--format csv:comma` gives a dataset that mixes with the old one.

**Test.** `test_a_separator_may_be_named_for_only_some_tables` and
`test_tables_that_were_cut_at_other_separators_are_not_mixed` in `tests/cluster/test_same_records.py`.

**Cost.** Nothing.
