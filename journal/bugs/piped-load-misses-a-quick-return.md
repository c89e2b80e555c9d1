# A piped load is not mended for a holder that is back at once with an old disk

**Found by** an independent tester (a model).

**How it showed.** After three of those, the load failed.

**Cause.** It looks only for holders that are absent.

**Fix.** None yet.

**Test.** `tests/open/test_open_quick_returns.py` is expected to fail.
