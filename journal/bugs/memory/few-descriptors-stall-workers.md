# Workers with few descriptors stalled jobs and healing

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With a hard limit of 64 or 96 open files, jobs did not commit after restarts, and `health` called sound disks failing. No data was lost. With 256, all nine such jobs committed.

**Cause,** from the tester's reading. A worker keeps connections to all its peers whatever its limit is, and takes a file that it cannot open for a fault of its disk.

**Fix.** `node` and `cluster up` refuse to start a worker with fewer than 256, and the manual says that the need grows with the cluster.

**What remains.** A larger cluster can run out above 256, and its workers would then blame their disks in the same way. That was not run.

**Test.** `test_no_worker_starts_with_too_few_descriptors`.
