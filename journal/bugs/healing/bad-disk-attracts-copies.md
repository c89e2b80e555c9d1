# A read-only disk took all tries of each repair

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Four workers on an empty, read-only disk got the four tries of each copy, so some were never made.

**Cause.** The emptiest workers come first, and nothing knew that the disk failed.

**Fix.** A worker tests its disk every 10 s, and reports no room while that fails.

**Test.** `Losses.DisksThatFailForAWhileAreReportedAndLoseNothing` shows the report, and
`AMachineThatCannotWriteIsNoWorseThanALostOne` the work beside it.

**Cost.** One small synced write every 10 s.
