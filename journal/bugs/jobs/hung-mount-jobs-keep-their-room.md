# Many jobs on a mount that hangs held up another team's job

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A team queued nine epochs of an in-place dataset whose mount hung, on small disks. Another team's job
on stored data then stayed queued, for disk space or for its turn, although the disks were nearly empty.

**Cause.** [The earlier fix](hung-mount-holds-up-others.md) took jobs that stood still out of the window, but they
kept their reserved space, so they were admitted until all of it was reserved. Also, only the coordinator that drove a
job knew that it stood still.

**Fix.** Such a job [stands aside](../../../docs/internals/scheduling.md#waiting-for-input): it drops its work, and its record
says what it awaits, so every coordinator leaves it out. It goes back in line when a worker can read the files. Letting
it run on without a reservation would have started all such jobs at once when the mount returned.

**Test.** `test_jobs_that_wait_for_a_mount_leave_room_for_others`.

**Cost.** A job starts again from the beginning after an outage that is 5 s longer than it has worked, or over 90 s. Each
job still holds its turn for the 10 to 25 s in which it finds the mount silent.
