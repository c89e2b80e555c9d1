# One hanging disk among three machines stopped every job

Severity: failure. Fixed in 0.3.0.

**Found by** a developer (a model), while fixing another bug, and then by an independent tester (a model).

**How it showed.** While one worker's disk hung and its heartbeats went on, a job on three machines never committed, and
said that it waited for disk space. It did commit if that worker was paused.

**Cause.** A disk that hung was not marked unwritable, since its test never returned. So every document still waited for
a copy on it. And a worker that was marked reported no room, which the coordinator took to be so of all workers on that
file system.

**Fix.** A disk that has not told its free space for 5 s, or whose test has not ended in 10 s, is reported as stalled,
and a coordinator counts it as failing unless most machines stall. At a commit, such a worker that
does not say what it holds counts as a silent one. A failing worker's room is kept apart from its neighbours'.

**Test.** `AilingWorkers.AJobCommitsWhileOneOfThreeDisksHangs`, and `test_a_job_commits_while_one_of_three_disks_hangs`
in `tests/faults/test_hanging_disks.py`.

**Cost.** Disks are tested every 5 s instead of 10. `health` fails while one stalls, and a load on three machines waits.

**What failed.** A stalled disk that reports no room makes jobs give way where disks are merely busy, so it keeps its
room for 30 s. Counting every stalled disk as failing left a cluster whose disks were all slow with none to write to.
