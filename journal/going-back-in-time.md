# Metadata that goes back in time

## The problem

[A restore and a forced start closed the teams](restore-opens-closed.md). An independent tester (a model) showed what was left: a rollback of all of etcd's disks closed nothing, the administrator's signed addresses outlived a restore,
a coordinator that had missed a forced start went on as before, and five hosts lost writes to two bad disks, which they promise to survive.

## What shows a rollback

| option | why not |
|---|---|
| The highest revision, kept in folders | etcd passes that revision again within seconds, as soon as anything is written. A worker that starts a minute late then proves nothing. |
| Raft's term and index | A launcher can compare them before etcd starts, but they repeat in the same way. |
| A list of the coordinators' starts, each with its first revision | It is exact, but a coordinator must write before it may read, which a full etcd does not allow. |
| **The last write of each coordinator's run** | Chosen. Only that run writes its next, and only once it has found its last. So a lost one stays lost. |

One key holds the last *milestone* of the latest 64 runs, and a *generation* that each restore, forced start and rollback raises. A milestone of an earlier generation has been dealt with. The generation follows the clock,
because a restore cannot know the last one. A wrong clock can only close the teams once more. A signed address has its generation in it, so it ends with that, for the administrator too.

A withdrawal is answered once its milestone is in the coordinator's folder and those of most live workers, or after 2 s. Other changes get theirs within a second, and the workers within five more.
A worker that is late, just back or on a stalling disk is spared those: on simulated disks of 5 s a call, two such writes made a job give way in half of the seeds.

## Before the first request

The coordinator that knows may be slower to start than one that does not. Asking the other coordinators would keep a lone one from serving, and telling them before etcd starts would let a paused one hold up every restart.
But etcd starts from its disks only when all hosts answer, and a member publishes its name before it serves. So each launcher reads its own coordinator's folder, the launchers pool what they find, and the names carry it, along with any forced start.
A token counts only after a look at the names and the key that is at most 0.3 s older than the read of the token. A launcher waits out those 0.3 s, so no look outlasts a restart.

If whole hosts go back, only the workers know. A coordinator that starts therefore takes no token for 1.5 s, and then none until it hears a worker of another machine [that has a milestone](bugs/restores/empty-worker-witnesses-a-rollback.md), unless at most two machines are silent.
Waiting for half of the machines is what 0.5.0 did, at [a price](restore-opens-closed.md) that was too high.

## What cannot be noticed

Let W be a confirmed withdrawal, and suppose that every disk that answers is as it was before W. The same disks answer if W was never sent and the other machines are merely down. A rule sees only those disks,
so it acts alike in both worlds: it either serves in both, or waits in both for a machine that may never return. If all disks of all machines go back together, there is not even one to wait for.
So three cases remain, and in the last two the teams are closed as soon as a witness returns:

- Every machine that knew goes back with etcd.
- Whole hosts go back, and the workers that know start later than one that was off at the withdrawal, or are on at most two machines.
- In a forced start, the missing host returns in the moment between the election and the publication of the forced member's name, its coordinator had missed the withdrawal, and those that were told are stalled.

## Five hosts

The manual promised both that two of five disks may come back old or empty, and that four of five go on after a power loss. Those exclude each other. Let hosts 4 and 5 stop, and 1, 2 and 3 commit a write.
Then 2 and 3 go back to the moment when 4 and 5 stopped, and 1 is late. The four disks are those of a power loss at that moment, in which 1 has died.

| option | what it leaves |
|---|---|
| Count the disks that are seen to be empty | It mends the tester's case, and not two old disks. |
| Go on, and close the teams when the fifth returns | The writes are lost. |
| Go on if the workers know of nothing later | The last seconds of commits, and every cluster whose workers are on the hosts. |
| **Wait for all five** | Chosen. After a loss of the quorum, a dead host must be replaced, or an operator must use `resume-anyway`, as with three hosts. |

A member that returns after a forced start or a rollback may have the only copy of the lost writes, so it now sets its data aside. It goes by the time of its log. A wrong clock can cost that copy, or keep one too many.

## What it costs

A coordinator makes four small calls to etcd each second, and up to four times as many while tokens are in use. A withdrawal takes one more transaction and one more call to each worker.
etcd starts from its disks up to 0.3 s later. None of this was timed, since the machine was busy.
