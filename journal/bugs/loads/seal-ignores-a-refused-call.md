# A load's test of disks passes a holder that has just died

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A load exited with 0 with two copies of three, and a repeated one with none, within 2.5 s of the losses.

**Cause.** Only an error of the disk counts, and not a refused connection.

**Fix.** The test no longer gives up after a second. It ends when the worker has passed in the state that its heartbeat shows, or when the roster knows that it is silent,
has restarted, or has a disk that fails or stalls. That also catches a disk that takes seconds to give its error, and a worker whose restart has not been heard of yet.

A repeated part of a dataset that still lacked others counted its copies only at its start. It now counts them at its end too.

**Tests.** `test_a_load_counts_no_holder_that_has_just_died` and `LoadCopies.NeitherARepetitionNorALastPartCountsAHolderThatHasJustDied`.

**Cost.** A load's end waits up to 2.5 s for a worker that has just been paused, and up to 10 s for a disk that has just begun to hang, and then replaces its copies.
A repeated part waits for healing, as a repeated whole load does.

**What failed.** I first waited for every test, however slow. A client repeats its seal after 8 s, and each repetition begins a new test, so by reading, a disk whose tests take 5 s would hold a load up for minutes.
So a disk whose last test passed but took over 2 s was waited for only a second, [until a later fix](load-counts-slow-disk-that-died.md).

Joins tested the disks while they held the coordinator's only turn, so one disk with tests of 1.7 s stalled twenty loads that ended together. A tester (a model) found that. They now test before their turn, and so share
one test (`Loading.JoinsShareTheirTestsOfASlowDisk`). A worker that dies while a join waits for its turn is noticed only after the usual 2.5 s.
