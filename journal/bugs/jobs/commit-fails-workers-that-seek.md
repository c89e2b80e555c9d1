# On disks that seek, the commit gave up sound workers

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Three workers had disks that took 8 ms for each cold read. A job with 1,024 shards logged `worker_failed` at its
commit, dropped finished segments and read the input again. The commit took 42 s instead of 0.8.

**Cause.** The coordinator asked where the shards end with 256 calls at once, and gave each 1 s and then 2 s. The calls waited for each
other at the disk, and the deadline measured that queue. Each call that was given up still did its reads.

**Fix.** A holder gets four calls at once. While any of them gets further on its disk, all send signs of life. A holder that is heard,
and whose disk passes its tests, may then stand still for 4 s and as long as the exchange took, up to a minute more, because that is
about what making its segments again would cost. One that is silent or whose disk fails gets 2 s.

**Test.** `Overload.FindingWhereManyShardsEndFailsNoWorker`. A simulated disk does a call's reads at one instant, so the signs of life
were seen to work only with the tester's real processes.

**Cost.** A disk that hangs between its last sync and the commit is given up only once its own test has stalled, after up to 15 s, where
that took 3 s. A disk that is merely slow is waited for at this step.
