# A load gave up without a last try

Severity: failure. Fixed in 0.3.0.

**Found by** the simulator, in 1 of 20,000 seeds.

**How it showed.** A machine's disks failed for 117 s. A load gave up 3 s after they had recovered.

**Cause.** A load leaves a failing worker alone for up to 8 s, and its two minutes could run out during that pause.

**Fix.** It waits for the pause to end, and gives up if that try fails too.

**It came back** in seeds with many blocks. Only a block that had failed itself waited for the last try, and most had only queued. The error also
had the kind of the worker's failure, which was damage, so a large load would not have been kept for resuming. Now every block waits, and a load
that gives up counts as unavailable unless the disks are full.

**Test.** `Loading.ALoadTriesOnceMoreBeforeItGivesUp` and `Loading.BlocksThatHaveOnlyWaitedGetALastTryToo`.

**Cost.** A hopeless load fails up to 9 s later.
