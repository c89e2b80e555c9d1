# Lists from Windows got messages that hid the cause

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Two joined lists with byte order marks were refused since "web" was not "web". UTF-16 failed on an accent,
and a message ended at the first zero byte.

**Cause.** UTF-16 was read by dropping zero bytes, and only the first mark was skipped.

**Fix.** UTF-16 is decoded, a mark may begin any line, a lone CR ends one, and a line with zero bytes is refused for its encoding.

**Test.** `test_lists_as_windows_saves_them` in `tests/order/test_takedowns.py`.

**Cost.** None.
