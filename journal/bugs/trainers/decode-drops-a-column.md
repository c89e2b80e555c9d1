# `decode` dropped one of two columns of one name

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** The row's `dict` had only the later value.

**Cause.** Names and fields were zipped into a `dict`.

**Fix.** `decode` raises `ValueError` if the two values differ. Equal ones pass, since spreadsheets save several empty
columns without names.

**Test.** `test_decode_drops_no_column`.

**Cost.** None.
