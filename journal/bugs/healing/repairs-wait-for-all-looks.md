# No epoch was repaired until all had been looked at

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model). No release had it.

**How it showed.** With 10,000 epochs, the first got its copy back 30 s after a worker had lost its disk.

**Cause.** Until its next look, each holding whose holder had changed was taken to hold up a drain, so ordinary copies made way for it. A worker that changed twice also counted as two lost holders.

**Fix.** A holding is presumed to be only as urgent as the copies that it may have lost, and each worker counts once.

**Test.** `AgendaTest.EpochsThatMayHaveLostASpareDoNotPutOffEachOthersRepairs`.
