# A load or a job was refused on old news of the disks

Severity: failure. Fixed in 0.5.0.

**Found by** the simulator, whose tests excused both.

**How it showed.** A load gave up for a failing disk that had just recovered. A job was told that it could never fit just after the disks had grown.

**Cause.** A disk's test, the heartbeat and the load's next grant each take up to a second. Both answers used what was known at that instant.

**Fix.** A load goes on trying for 9 s beyond its 120, as it already did for a worker that it had left alone. A coordinator waits 1.5 s for new
heartbeats before it refuses a job as too large, and then looks again.

**Tests.** `Loading.BlocksThatHaveOnlyWaitedGetALastTryToo`, which no longer accepts a failure, and
`FullDisks.AJobIsNotRefusedJustAfterTheDisksHaveGrown`.

**Cost.** Both refusals come that much later. Of a worker that is silent, the disk's last known size still counts.
