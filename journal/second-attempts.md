# One rule for whatever is late

**Superseded** by [splits](splits.md).

## The problem

A driver allowed one attempt for each range, so it had to find the guilty before it could act. That took seven
meanings of "late" and nine of "a bad worker": see [stragglers.md](stragglers.md) and
[slow-machine.md](slow-machine.md). They were tuned on jobs of 27 s. On 800 workers a job of 4 s took 11 to 12 s with
one slow link, 9 to 10 s with one slow disk, and 12 s when a paused machine woke. It happened again a few jobs later,
because each coordinator learned for itself.

## A benchmark first

Wall times on the shared machine meant nothing, so I gave the simulator machines whose links, disks and cores take
time, and forked one loaded cluster for each trial (`sim/fault_times.cc`). The old rule is `e66dc41` with the beds of
`85b46fe`. Each cell is the worst of ten moments.

| fault | small bed, seconds more: old | first version, `7f6a92c` | kept | large bed, times: old | kept |
|---|---|---|---|---|---|
| killed | 0.4 | 0.2 | 0.2 | 1.10 | 1.12 |
| paused | 2.4 | 0.8 | 0.8 | 1.18 | 1.13 |
| cut off | 2.4 | 0.9 | 0.8 | 1.21 | 1.13 |
| slow link | 6.8 | 1.3 | 0.8 | 2.06 | 1.15 |
| slow disk | 3.9 | 1.5 | 1.1 | 3.96 | 1.21 |
| slow cores | 11.4 | 1.4 | 1.2 | 1.61 | 1.10 |
| coordinator killed | 0.4 | 0.3 | 0.5 | 1.01 | 1.05 |

The healthy job on the large bed went from 11.4 to 10.3 s meanwhile, partly because a home with too many blocks now
leaves some to their other holders. I had hoped for much less code. The verdicts, the crew and the scores take 568
lines where they took 562, and the driver as a whole 1,834 where it took 1,990, most of that from no longer copying.

## What was chosen

**Ranges race, and runs move.** Two attempts at a range may run at once, and the first is kept. A late run is just
made elsewhere. That sends nothing, and a race would let a puller meet a run that it holds a part of. A run that has
moved waits twice as long before it moves again, in case it would be late anywhere.

**A worker is late, not a task.** A large worker runs a dozen tasks at once, so one task's time says little. The time
since a worker's last result does not depend on that.

**The score lives on the worker.** Coordinators tell it in their answers to heartbeats, and it tells all of them the
highest. That needs no new channel, and no write to etcd. It fails only for a silent worker, which all see anyway. No
reaction within a job depends on the score; it only spares the next job from finding out.

**No signal for each pair of machines.** I expected one-way cuts to need one. They did not: a stuck puller is late with
its task, so its second attempts land elsewhere, and its vote against the source grows while it waits. The scenarios
with a machine that reaches half of the others pass unchanged.

## What failed

| version | what happened | change |
|---|---|---|
| late at twice the 90th percentile | a slow disk in the last round cost 1.5 s | one and a half times the median by time (`3b88e64`) |
| any wait counts | with four jobs at once, nearly every worker was late for a job whose turn had passed; 9.3 s for all four | time in line is judged apart, and a wait that a third of the workers share is usual (`a29745f`); 8.3 s |
| a verdict at once | On the large bed, moved runs slowed the disks that took them, which were then late too. One job tried 90% of its cells again, and one took 17.8 s. | a job first waits as long as a machine's share would cost, and longer for each machine that it has blamed (`a29745f`) |
| a fixed guess until results come | in a job of one round all workers were late together, which then hid a slow link | the guess yields to what a third of the workers show (`638d486`) |

## On real machines

The results are among [the earlier figures](earlier-figures.md#from-docsrecovery-timesmd). On 800 workers the target of 1 s was missed by
most faults, though the simulator had met it. The logs showed why.

- **A machine's eight workers were found one by one,** and each started another round of making runs and telling 800
  pullers, of 0.1 to 0.8 s. They are now judged together (`638d486`).
- **Second attempts waited for idle workers, and so came last.** Each pulls from all 800 sources, and takes 0.4 s or
  more however small it is. Starting them at once took the worst kill from 1.8 s more to 1.3, and the worst pause from
  3.2 to 2.6, but the healthy median was 3.8 s in the first series and 4.1 s in the second.
- **One job took 14.5 s.** A machine had been cut off at the end of the job before, and I infer from the log that its
  stuck task still held the memory. I had just excused waits for memory. The simulator had missed it, because its
  machine fell asleep between jobs. With that corrected it showed 1.5 s more even after a first fix (`b65a24a`), and
  0.2 s once a worker drops tasks by the clock (`c19f45c`).

On 16 workers one job took 61 s, with a slow link at its start and then another machine's slow disk. Its exchange ended
twice, so the slow disk probably failed to say in 2 s where the shards end. I did not trace it further.

## Forgetting too soon

The test that all coordinators learn of a slow link had passed by luck. With other seeds for its world it failed 17 times in 20:
the next job took 4.5 to 9.1 s, against 3.1 without a fault. One verdict of late runs scored 2, which with the machine's median
made 4, and fell below the limit of 3 in 6 s. The slow machine was then back for the next job.

My first guess was that stale verdicts kept healthy workers from their order tasks. A review at the moment when the runs are
complete changed nothing. A score of 4 lasts 21 s, and all eight tests of lateness then pass with each of the 20 seeds. The price
is that a healthy worker which is once judged so is avoided for that long too.

## A machine that wakes during the next job

In `fault_times --bed shared --faults woken`, a job of 4.1 s took 4.8 to 8.7 s. The log showed the healer evening out beside it, so I
blamed that. But the worst trial still took 8.0 s with no evening out at all, and 7.5 s with none beside the job.

The cause was on the woken workers. Before their first sweep they read the old job's questions, which had lain in their sockets. That
made the old tasks look wanted, and they kept their memory for 3.0 s more. The new job's tasks there never started, and since a wait for
memory is excused, they were found late only after 3.6 s.

| ten trials | median, s | worst, s |
|---|---|---|
| a question renews any task | 6.3 | 8.7 |
| a task that nobody has asked about for 10 s is dropped before a question can renew it | 4.8 | 5.6 |
| the same, and no evening out beside the job | 4.8 | 5.8 |

So evening out stays as it is. In the worst trial, four healthy machines were also found late with their runs, with and without evening
out. That was not traced.

## What is left

- The last changes have not run on real machines, nor has the mix of thirty teams.
- A second attempt in eight cells costs eight times the pulls. Fewer, larger parts may be better where cores bind.
- Asking a holder where shards end, and placing a load's blocks, still have time limits of their own.
- On 8 real machines with 5 GB workers, 2 of 4 healthy jobs of 2.4 s found a worker late, and then stood idle for 1.8 s
  before the commit. It was not traced. The wait for that worker to say where shards end is my guess.
