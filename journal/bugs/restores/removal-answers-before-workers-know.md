# A share that a removal had ended came back with a restore

Severity: leak. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A shared job was removed, and the metadata was lost within seconds. After a restore the other team
could read the epoch.

**Cause.** Workers remember which shares have ended. `unshare` told them before it answered, but `rm` and `dataset rm`
left that to a chore that runs every 5 s.

**Fix.** Removing something that is shared tells the workers first.

**Test.** `test_a_removal_tells_the_workers_before_it_answers` in `tests/operating/test_revoking.py`.

**Cost.** Such a removal waits for the workers, for 5 s at most.
