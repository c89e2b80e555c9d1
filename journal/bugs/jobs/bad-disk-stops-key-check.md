# One bad disk failed or stopped jobs on several WebDataset datasets

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With one read-only disk under four of seven workers, 10 of 25 jobs failed. With one frozen disk of five, 5 of 25 stayed in
`planning`.

**Cause.** The keys were compared on any three neighbouring workers, and the last one's error was the job's. A worker whose disk hung showed
life for ever. See [the same in exports](../outputs/hung-disk-stops-exports.md).

**Fix.** Workers whose disks fail are asked only if there is no other. Once a worker is stuck, another is asked as well; the first goes on,
since a large comparison may itself make a disk stall. A refused write is tried again like any passing fault.

**Test.** `test_keys_are_compared_beside_a_disk_that_hangs` and `test_keys_are_compared_beside_read_only_disks` in
`tests/faults/test_stuck_workers.py`.

**Cost.** Keys may be compared twice. A job that no worker can compare for fails after its patience, and not at once.
