# One hanging disk among three machines stops every job

**Found by** a developer, while fixing another bug, and then by an independent tester (a model).

**How it shows.** While one worker's disk hangs and its heartbeats go on, a job on three machines never commits, and
says that it waits for disk space. On four machines it commits in 3 s, and on three it does if that worker is paused.

**Cause.** A disk that hangs reports no room, but is not marked unwritable, since its test never returns. So every
document still waits for a copy on it.

**Fix.** None yet: it is open.

**Test.** `test_a_job_commits_while_one_of_three_disks_hangs` in `tests/open/test_open_hanging_disks.py`, which is
expected to fail.
