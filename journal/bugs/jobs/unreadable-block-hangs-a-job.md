# A job ran for ever if no copy of a block could be read

Severity: failure. Fixed in 0.3.0.

**Found by** the simulator, in 9 of 20,000 seeds.

**How it showed.** Every copy of a block that was left had an unreadable sector. Jobs and rebuilds neither ended nor
failed, and readers waited for those rebuilds without end.

**Cause.** An unreadable copy is set aside and stays listed, since its disk may recover. So the driver gave the block to
its holder again every second, and each time restarted the clock by which it gives a block up.

**Fix.** After a task fails on a block, nobody is given it until some worker shows that it can read it. After 90 s the
job fails, and says why.

**Test.** `Losses.AJobEndsIfNoCopyOfABlockCanBeRead`.

**Cost.** A job now also fails if all holders of a block give read errors for 90 s and then recover.
