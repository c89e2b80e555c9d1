# After long stalls, a notice waits for a job that waits for a dead worker

**Found by** an independent tester (a model).

**How it showed.** After two stalls of 40 s and a death, a notice of 45 s ran out. Its blocks had been copied.

**Cause.** A drain waits for running jobs, and since the fix for long stalls those wait up to two minutes for a silent worker.

**Fix.** None yet.

**Test.** `tests/open/test_open_notice_after_stalls.py` is expected to fail.
