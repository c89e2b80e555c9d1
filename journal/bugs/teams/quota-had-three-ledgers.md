# Quotas refused too late, or falsely

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** One `.gz` object put 76 times the quota on the workers. Beside a killed load, jobs reached 375 MB of 200. After a lost
worker, a load that fitted was refused. A part was charged with the blocks of another.

**Cause.** A client counted a worker's blocks only at the end of a unit, and again whenever they were sent again. Jobs and `team list` left
loads out. Workers counted a whole upload.

**Fix.** A client counts each block once, by its place, as soon as it hears of it. One sum serves jobs, loads, parts and listings, and has each
unrecorded part once. Workers count by part: we had thought that blocks do not name theirs, but their labels begin with it.

**Tests.** `tests/operating/test_ledger.py` and `tests/s3/test_quota_of_objects.py`.

**Cost.** A check lists the loads while the team has an upload.

**Left for later.** A [mixture's estimate](quota-passed-by-estimate.md), and a [client that reports nothing](load-that-reports-no-bytes.md). Such a client can now also
hide blocks under the number of a part that nobody loads.
