# The checker counts copies, and has long faults

**The problem.** The checker asked the cluster whether it had healed. Its faults ended after 25 s, before any limit of a minute. It held all clients back around a restore, and had no maintenance.

**Counting.** Demanding three copies of every file would fail on sound clusters, since failed loads and second attempts leave blobs behind. Reading the documents would believe the
cluster's list. So it counts the records in the blocks that have enough copies, and has the segments' names cover all keys. That also shows a blob that is on no disk. A look took under half a second in the tests.

`cluster status` could not say which workers run, since it resolves the path into another namespace's mounts. The checker reads the locks instead.

**Restores.** To let all teams run between the backup and the loss would have needed excuses for forgotten parts, names, shares and series, each of which can hide a bug. So one simple
workload goes on then, and all others go on from the loss, with nothing to forget.

**That it can fail.** Doctored records show each new check, and `test_census.py` harms real files. On 0.4.0, the restore under load gave over 3,000 violations of promise 12.
The test of a disk that is replaced in maintenance fails there too, but already by the cluster's own report. The census has not yet found a bug in eshuf.

**Runs.** Two shortened drills had ten workers and eight teams on four shared cores. One had 36,674 requests, 13 faults of over a minute, and counted datasets 330 times and epochs 28 times.
The other had caches and 20,700 requests. The restores forgot 23 and 15 jobs, rightly. Neither had a violation.

**Not traced.** In one of about 60 short trials, a signed address got "not signed by this cluster", 2 s after two workers were killed. The same address was later recognized. Probably it was redirected to a
dead worker whose port another test's cluster had taken. The record now names the server that refuses.

**Left.** A command that fails after a minute is excused whatever the faults were. A census reads no checksums.
