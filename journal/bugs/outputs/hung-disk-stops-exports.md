# One worker's hung disk stopped every export

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** One disk of five hung, and `health` named it. An export to a sound folder wrote 19 of 20 shards, and then neither ended nor failed.

**Cause.** All the worker's threads waited for its disk, but its event loop went on reporting unchanged progress, so the call never timed out.
Only those who place copies asked whether a worker's disk fails. Exports, loads that workers read, downloads and the comparison of keys did not.

**Fix.** `Roster::IsStuck` says once for all of them that a worker's disk hangs while another's does not. An export gives such a worker no shard,
and takes back one that has stood still there for 5 s.

**Test.** `test_an_export_leaves_a_worker_whose_disk_hangs` in `tests/faults/test_stuck_workers.py`. Beside it,
`test_an_export_goes_on_while_no_disk_takes_writes` shows that nothing changes if all disks hang.

**Cost.** A shard may be begun again if its worker's disk is only very slow.

**What failed.** My first tests made only the worker's reads and writes hang. That leaves it free threads, and calls on other files have their own
time limit, so they did not show the bug. Now they keep every thread's result from the worker's event loop.
