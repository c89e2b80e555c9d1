# One hanging disk among three machines stopped every job

**Found by** a developer, while fixing another bug, and then by an independent tester (a model).

**How it showed.** While one worker's disk hung and its heartbeats went on, a job on three machines never committed, and
said that it waited for disk space. It did commit if that worker was paused.

**Cause.** A disk that hung reported no room, but was not marked unwritable, since its test never returned. So every
document still waited for a copy on it.

**Fix.** In part. A disk that has not told its free space for 5 s is reported as failing and unwritable until it
answers. At a commit, such a worker that does not say what it holds counts as a silent one. It is still open for a disk
whose reads and writes hang while it tells its free space.

**Test.** `AilingWorkers.AJobCommitsWhileOneOfThreeDisksHangs`. For what is open,
`test_a_job_commits_while_one_of_three_disks_hangs` in `tests/open/test_open_hanging_disks.py` is expected to fail.

**Cost.** `health` fails while a disk stalls for more than 5 s.

**What failed.** I also had the disk's test fail after 20 s. The job in the open test then gave way for lack of room,
probably because its workers share one file system, for which the failing one reports no room.
