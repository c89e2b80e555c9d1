# Many jobs on a mount that hangs still hold up another team's job

**Found by** an independent tester (a model).

**How it shows.** A team queues nine epochs of an in-place dataset whose mount hangs, on small disks. Another team's job
on stored data then stays queued, for disk space or for its turn, although the disks are nearly empty.

**Cause.** [The earlier fix](bug-hung-mount-holds-up-others.md) takes jobs that stand still out of the window, but
`Room::Admit` keeps their reserved space, so they are admitted until all of it is reserved. Also, only the coordinator
that drives a job knows that it stands still.

**Fix.** None yet: it is open.

**Test.** `test_jobs_that_wait_for_a_mount_leave_room_for_others` in `tests/open/test_open_full_disks.py`, which is
expected to fail. It depends on which coordinator drives the jobs, so it may pass.
