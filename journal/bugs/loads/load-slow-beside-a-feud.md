# A load lost a second for block after block

Severity: minor. Fixed in 0.4.0.

**Found by** the simulator, in about one of 2,000 seeds that go in waves.

**How it showed.** One of five machines reached the client and the coordinators, but not two other workers. A load of 90 blocks took over 45 s.

**Cause.** A failed copy was blamed on the worker that was to fetch it. That worker's next success cleared it, so the client never
learned that the fault lay between two workers.

**Fix.** For 30 s after such a failure, the client itself sends the blocks that would pass between those two.

**Not chosen.** Remembering a worker's failures for longer would also shun the innocent end of each link, and a small cluster needs it.

**Test.** `Loading.WorkersThatCannotReachEachOtherAreNotAskedToForEveryBlock` had 49 retries, and now has one for each broken link.
