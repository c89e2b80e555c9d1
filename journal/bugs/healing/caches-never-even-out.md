# A new worker did not rescue a cluster that caches had filled

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** It got no data, and a job stayed queued for room.

**Cause.** Caches were never evened out, so that a file's blocks stay together.

**Fix.** They are while one disk is filling up long before another. A worker that is away in maintenance no longer
holds that up either.

**Tests.** `Room.ANewWorkerRelievesDisksThatCachesHaveFilled`.

**Cost.** A later loss may have more files read again.
