# While most workers stalled for long, no job committed (open beyond 12 s)

**Found by** the simulator; see [overload](../overload.md).

**How it showed.** Six workers ran for up to 2 s between stalls of 25 to 30 s. A job was started over 500 times in 9,000 s, and did not
commit. With stalls of 8 s it did commit by now, but with three coordinators it changed hands 66 times.

**Causes.** A silence of over 12 s never added to the slack, and the slack faded faster than the next such stall ended. A worker counted as
unreachable after a fixed 5 s. Coordinators compared how many workers each heard at that instant, and a job was planned for those few.

**Fixed for stalls of under 12 s.** Workers that only stall count for a coordinator's fitness, and get tasks while they are the majority. A job's status
no longer waits for them to show their copies, which outlasted the client's patience. So it may say that copies are missing which exist.

**What failed.** I also let a silence of up to 60 s count if it followed another long one soon, and remembered it for longer. Jobs then committed through
stalls of 30 s. But I had weighed only the cost to jobs, and the healer's surveys have the same slack. An independent tester (a model) cut the
coordinator off twice for 40 s, killed one holder of a block, and gave the other two notice in turn. Every survey waited for the dead one, and the block was
lost. That part was taken back before any release. A cure needs a slack that only jobs have.

The same wait existed in a shorter form after one outage of up to 12 s. So now no survey waits for a silent worker while another has notice.

**Tests.** `Overload.AJobCommitsThroughStallsOfEightSeconds` and `Overload.NoNoticeWaitsForADeadWorkerThatSeemsToStall`.
`OpenBug.AJobCommitsThroughStallsOfHalfAMinute` is expected to fail.
