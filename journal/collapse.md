# Why thirty teams made 0.2.0 collapse, and the budget that ends it

## The problem

0.2.0 (b608555) was fast for one job. With the mix of 30 teams on 810 to 830 real workers, and no fault, it was unfinished after
145 s in one run and after 210 s in another. 0.1.0 took 23 to 25 s on those machines. With 800 workers on one machine (the crowd
test) it took 15, 59 and 61 s.

Each job judged lateness alone. A task that waited behind other jobs looked like a straggler, and was cut into as many as eight
second attempts. Each of those pulled from every source, with a small job's privileges, and made more tasks late. Each cancelled
call closed its connection. Then etcd answered late, and coordinators took each other's jobs. One collapsed run started 26,011
order tasks where 4,339 were needed, and opened 5.4 million connections.

## Why it was not seen

- The rule for lateness was tuned on one job with one faulty machine, where an idle worker is always at hand and a wrong verdict
  is free. The code's comment said that a wrong verdict "costs only a second attempt". That is true of one verdict.
- The mix was never run on real machines after that rule came in, and locally only on up to 200 workers. The cost of a second
  attempt is a pull from every source, so the loop's gain grows with the cluster.
- The simulator had 72 workers at most, free connections, and no crowd.
- Nothing counted extra work. The times looked like a busy machine.

## Reproducing it

Workers now count useful and extra tasks, pulls and connections (26f8a1f). `sim/crowd.cc` (dffff80) runs the mix on 200 simulated
workers, eight to a machine, with a price for each connection. On the old scheduler, 51 of 72 jobs ended in 40 s, with 14,291
extra tasks beside 4,054 useful ones. CI now fails it at 5%. A planted bug that takes the crowd for slowness gives 17%.

The simulated workers are so small that its small jobs take 7 to 12 s. It guards the counts, and says nothing about latency.

## What did not cure it

These were crude patches on the crowd test, before the work here.

| change | last commit, s |
|---|---|
| none | unfinished at 25 |
| a larger pool of connections, or no takeovers | unfinished at 25 |
| second attempts are not cut up | 17.6, 17.3 |
| two new verdicts a second at each coordinator | 16.3, 13.5 |
| both, with large tasks, few jobs at once and no spares meanwhile | 6.7 to 6.9, without readers |

So connections and takeovers were symptoms. Many calls on one connection were therefore not built.

## The design

[Seats](seats.md) keep tasks from waiting on workers. The rest is here.

**One budget, counted in machines** (`fleet/extra_work.h`). The options were tasks, bytes and machines. A verdict's cost in tasks
or bytes is not known when it is made, since it may move runs, repeat tasks and drop segments. But it is at most that machine's
share of the job, and what is slow is usually a machine. A machine that is paid for is free to all jobs for 5 s, so the jobs agree
on whom to avoid. A puller's repeated requests have their own bound of one in 50, because a worker cannot ask the coordinator.
Takeovers are not in the budget. A driver now stops at a worker's first word that it was replaced, and a coordinator that has just
come back waits 1.2 s before it takes anything.

It took five steps to get the simulated crowd under 5%. Seed 1, of about 3,240 useful tasks and 72,000 useful pulls:

| step | extra tasks | extra pulls |
|---|---|---|
| seats and the budget (114,000 useful pulls then) | 199 | 5,831 |
| waiting for memory hardly counts | 77 to 279 | about 4,700 |
| in a crowd, work may take twice as long | 2 | 74 |
| quicker verdicts on a whole machine, for real faults | 83 | 5,159 |
| the budget grows by work, and quickly by time only in a stall | 51 | 4,454 |
| "all have slowed down" is judged among the job's own workers | 0 | 0 |

## Wrong guesses

- I blamed the budget's growth with time, and then verdicts before a job's end, for the last 4,500 pulls. Neither was the cause. A
  job with 63 tasks on 200 workers could never see "a third of all workers" slow, so it kept its first guess of the usual time.
  Both other changes stayed, since they bound the harm.
- I counted waiting as a sixteenth without limit. Five of 20,000 seeds then never ended, because a task behind a hung disk was
  late only after 200 s. A wait is now excused for 10 s.
- The driver recalled all of a job's order tasks when a remade run had waited 3 s for memory. In a crowd with a dead machine that
  repeated 21 to 67% of the large jobs' cells, outside any budget. Now only a stalled task on that one worker lets go.
- With that, real machines still lost 6 s to one dead and one slow machine (15.3 s against 9.1), and small jobs took 4.9 s. The log
  showed remade runs taking 5 to 10 s. By reading, I found three causes: a small job's task that had let go passed the waiting run
  again, blocks were read from the slow holder, and the slow machine's workers became suspects one by one. With all three changed
  it was 9.6 s and 1.5 s. I did not measure them apart.

[A later entry](crowd-costs.md) has the stall on a hung disk that this left, and takeovers in the budget.

*The commits 26f8a1f and dffff80 are not in the history. They were joined into 1b4e970, which has the code that was kept.*
