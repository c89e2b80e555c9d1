# A reader kept asking a slow holder beside a fast one

Severity: minor. Fixed in 0.3.0.

**Found by** the simulator: seeds 87652 and 98679 at `7dd74a6`, the only two of 100,000 that failed.

**How it showed.** "No end to reading all of JOB, long after the last fault". In both, one machine was slow for good.

**Cause.** A log of every read showed that none failed. The slow machine answered in 0.3 to 0.7 s and the others in 0.03 s.
Small reads do not count as under way, so two holders always tied, and the dice chose. In 87652 the slow machine got 71
reads that another could have served, and they took 37 s. In 98679 it got 81, which took 28 s. The wrong blobs of both
seeds had no part in the slow reads.

Seeds 4539 and 5005 at `c16b6b4` were traced to the same cause. The slow machine got 95 and 48 such reads, which took 75 and 36 s.

**Fix.** Among holders that tie, one rests for 16 times as long as its last read took. This only breaks ties, so no link
stands idle for it. Both seeds pass at `7dd74a6` with this change alone.

**Test.** `Reading.ASlowHolderIsSeldomAskedWhileAnotherHasACopy`. With one link 20 times slower, a read took 6.8 to 7.6
times as long as on a healthy cluster, and now takes 1.1 times. The effect was not measured on real processes.

**Cost.** One time for each holder, in each reader. A holder on the reader's own machine still comes first, however slow.

**What failed.** The test first slowed a machine that held no segment, and passed without the fix.
