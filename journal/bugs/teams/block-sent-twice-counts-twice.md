# A block that was sent twice counted twice against the quota

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model), behind a test that failed by chance.

**How it showed.** A load of 99 MB was charged 102.6 MB, and refused under a quota of 100 MB. An earlier load of its part had been killed, and its worker stalled now and then.

**Cause.** A client asks a late worker a second time, and the worker added a block's size for each receipt. The coordinator then divided all workers' sums by the number of copies,
so the copies of abandoned calls counted too.

**Fix.** Workers name a load's blocks by a hash, and the coordinator counts each once. See [the design](../../one-count-for-a-quota.md). The rules for copies, caches and returning workers are gone.

**Tests.** `LoadServiceTest.ABlockThatIsSentTwiceCountsOnce`, `BlockSample` and `test_a_load_that_fits_outlasts_a_killed_one_of_its_part`.

**Cost.** Very large loads are audited by a sample, so a client that lies is refused about a tenth later.

**What failed.** The test's load had been cut from 150 to 140 MB to hide this. It has 150 again.
