# A load's test of disks passes a holder that has just died

**Found by** an independent tester (a model).

**How it showed.** A load exited with 0 with two copies of three, and a repeated one with none, within 2.5 s of the losses.

**Cause.** Only an error of the disk counts, and not a refused connection.

**Fix.** None yet.

**Test.** `tests/open/test_open_dead_holders.py` is expected to fail.
