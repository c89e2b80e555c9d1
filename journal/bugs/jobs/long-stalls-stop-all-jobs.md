# While most workers stalled for long, no job committed

Severity: failure. Fixed in 0.5.0.

**Found by** the simulator; see [overload](../../overload.md).

**How it showed.** Six workers ran for up to 2 s between stalls of 25 to 30 s. A job was started over 500 times in 9,000 s, and did not
commit. With stalls of 8 s it did commit by now, but with three coordinators it changed hands 66 times.

**Causes.** A silence of over 12 s never added to the slack, and the slack faded faster than the next such stall ended. Coordinators compared how many
workers each heard at that instant, and a job was planned for those few. At the commit, only the workers that were awake were asked for the dataset's copies, so it seemed to lack most.

**Fix.** Workers that only stall count for a coordinator's fitness, and get tasks while they are the majority. The roster makes a second verdict on each worker, in which a silence of up to 60 s counts
if it soon follows another long one. Only a shuffle and its commit go by that one (`Fleet::is_for_job`). The healer, drains, loads, deletions and leases keep their waits. A commit still needs every copy shown.

**What failed.** I first gave the long slack to everybody. I had weighed only the cost to jobs, and the healer's surveys have the same slack. An independent tester (a model) cut the
coordinator off twice for 40 s, killed one holder of a block, and gave the other two notice in turn. Every survey waited for the dead one, and the block was
lost. That was taken back before any release. The same wait existed in a shorter form after one outage of up to 12 s. So now no survey waits for a silent worker while another has notice.

With the long slack in the driver alone, the exchange ended, but the commit was left to luck: 3 of 16 jobs took over 200 stalls. They now take 9 to 66.

**Cost.** For some minutes after most workers have twice been silent for 12 to 60 s, a job waits up to three times that long for a dead one. At its commit, a worker's word on a copy can then be that
old too. A job's status does not wait for stalling workers to show their copies, so it may say that copies are missing which exist. The healer still takes such workers for lost, and makes copies that are not needed.

**Tests.** `LongStalls.AJobCommitsThroughThem`, `Overload.AJobCommitsThroughStallsOfEightSeconds` and `Overload.NoNoticeWaitsForADeadWorkerThatSeemsToStall`.

## Workers that stall in turn

An independent tester (a model) stalled most workers for 15 s at a time, and saw no commit within 210 s. Fourteen runs on real processes, with SIGSTOP and SIGCONT, gave two that stood still for good.
In both, the workers woke in turn and by the clock. The simulator's stalls had random lengths, so that sooner or later any three workers were awake together. With the same
regular turns, it showed no commit in 6,000 s.

| where the job stood | cause | now |
|---|---|---|
| It had stood aside at the first stall. | Each look for its block ended when a worker was missed, and the next came a second later, always just before the next worker woke. | The look waits for holders that stall. |
| At its commit. | That wanted three machines to be heard at one moment. | A job also writes to workers that stall, if it has no others. |
| At its commit, beside a dead machine. Only the simulator showed this. | A copy needed both ends to be heard at once, and an answer within 5 s. | A job's copies have its slack. |

On real processes, the two jobs of 30 MB then committed after 65 and 177 s, and one of 100 MB after 459 s. Every copy that a commit counts has still been confirmed by its holder.

**Cost.** Within the slack, a commit that has too few other machines waits for a dead one, and does not yet say that it lacks machines. Such jobs are slow, because two workers that are never awake together exchange one
socket buffer in each round. In the simulator, with six workers that run for 1 to 3 s between stalls of 15 s, 2 to 30 MB take 4 to 21 rounds, 100 MB about 75, and 5 MB that need three copies 60 to over 200.

**Beside a dead machine,** a job of 5 MB missed the test's 200 rounds in 14 of 72 seeds in 0.5.0. A copy took about three rounds for each frame, since its source kept a frame for a silent
receiver for only 5 s. The receiver now passes the job's slack to the source, and 48 of 48 seeds commit.

**Tests.** `Overload.AJobCommitsWhileWorkersStallInTurn` and `Overload.ALargerJobCommitsWhileWorkersStallInTurnBesideADeadOne`.
