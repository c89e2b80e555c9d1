# Notices to most machines a few seconds apart run out

**Found by** an independent tester (a model).

**How it showed.** Five of nine machines left, and three more got notice 5 s later. All blocks were on the ninth, but the three gave up.

**Cause.** A machine that has left drained counts as staying until it is forgotten.

**Fix.** None yet.

**Test.** `tests/open/test_open_later_notices.py` is expected to fail.
