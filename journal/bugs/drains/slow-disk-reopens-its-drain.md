# A very slow disk reopened its finished drain

Severity: minor. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With syncs of 12 s on a drained worker, its drain went back to "the next check" for about 4 s of each 17.

**Cause.** [An earlier fix](../operating/count-outlasts-a-disk.md) put the disk into the hash of the workers, which then changes twice in each test that stalls.

**Fix.** The hash leaves out the disks of drained workers, on whose copies the healer does not count anyway.

**Test.** `AilingWorkers.AVerySlowDiskDoesNotReopenItsDrain`.

**Cost.** Draining a worker whose disk fails changes the hash once, so that finished drains are checked again. A very slow disk that is not drained still has them checked at each stall.
