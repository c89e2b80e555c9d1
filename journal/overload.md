# Stalls, and the work that they made

## The problem

With too few cores for its workers, a wide job did its work several times or never ended. 800 workers on 12 cores took 69 s and made 406%
extra pulls. [The budget](collapse.md) covered verdicts of lateness, but a worker that was taken for dead cost nothing, and two calls that
timed out were enough for that.

## Making it small

- **Real processes.** `bench.epoch.wide --hosts 150 --bytes-each 4.5e6`, with all workers on one core, made 19% and 39% extra pulls. With 150
  busy loops on that core too, the job had not committed when it was stopped after over 200 s. It had logged 2,036 silent workers, of which
  2,033 came back, and 1,326 failed ones.
- **The simulator.** Its slow cores are a fair queue, which delays everybody alike, and medians handle that. A real scheduler runs most workers
  soon and a few after seconds. So in `sim/overload_test.cc` each of 40 workers runs for up to 40 ms, and then stalls for 20 ms to a given limit.

## Each change, in the order in which it was made

Pulls beyond those of a calm job, useful or not, and virtual seconds. One seed each. The calm job takes 2.5 s.

| | stalls of up to 1 s | 2 s | 4 s |
|---|---|---|---|
| before | 59%, 41 s | 592%, 178 s | never made its runs |
| a call that times out is repeated while the worker is heard, and the coordinator's waits have slack | 54%, 34 s | 124%, 78 s | 2,164% after 400 s |
| the workers' waits have it too, and a question is held by the clock and not for four wake-ups | 0%, 36 s | 103%, 72 s | 1,912% after 400 s |
| it raises the limit on how slow all may be, second attempts stay whole, and the commit's questions have it | 0%, 36 s | 0%, 68 s | 0% until the commit |

With all of them, the real job beside the busy loops committed in 26 s with 0.1% extra pulls, and the next in 12 s with none. The machine was
busy with other work, so only the counts mean much. The simulated crowd has the same counts as before.

## Options

| option | why, or why not |
|---|---|
| 30 s of patience for calls | It gave 7% on a smaller job. But a machine without power would cost every job 30 s, and it leaves the heartbeats and the workers' own waits. |
| charge every silent worker to the budget | The budget grows by one machine in 5 s, so a lost tenth of 800 would hold jobs for 400 s. |
| compare a silence with the median of all | That was the rule. In the first real runs ten of 150 workers were overdue, and the median was normal. |
| slack from the silences that ended (chosen) | A silence that ends proves that a verdict would have been wrong, and dead machines give none. So losing many at once is noticed as soon as before. |
| the same slack before a worker is dead for everything | It would also spare the commit and the healer. But they would count the copies on a dead machine for up to 38 s, so only jobs' scratch work has it. |

## Wrong guesses

- I expected the calls to be the whole loop. In the milder real runs they failed for 3 workers, and 21 verdicts of lateness did the rest. Each was
  within the budget, but a task that is cut into eight cells pulls eight times as often, so 5% of the cells made 39% of the pulls.
- A task that its worker has dropped is started again as a useful one, so the metrics hide that part. The test counts all pulls.

## At full width

800 hosts on 12 quiet cores, the first job of each cluster, three runs in turn, every output checked. It was measured before the next section's changes.

| | seconds | extra pulls | CPU-seconds a GB |
|---|---|---|---|
| before (1cf08e0) | 93.3, 52.5, 45.2 | 604%, 407%, 246% | 51.9, 27.9, 24.6 |
| after (03b79a8) | 22.7, 22.4, 21.8 | 0, 0.12%, 0 | 13.3, 13.2, 12.9 |

## Sick machines are no overload

An independent tester (a model) paused 3 of 24 workers for 8 s in every 12. At first any three machines set the slack, so each pause cost the job
under way all 8 s, and 15 jobs ended in 36 s where 0.3.0 ended 39. A worker that froze afterwards still attracted new runs, which cost a job
7.9 s in place of 0.3. Now the slack is bounded by what a quarter of the machines show, and a silent worker ranks last. The same script
gives 43 jobs, and 0.2 s. The two small real tests then had 0 and 0.4% extra pulls.

## The commit

With stalls of up to 4 s, many workers count as dead at any moment, and the commit wants copies of the segments. That made work in three more ways.

| seeds 1, 2 and 3 | extra pulls |
|---|---|
| the commit's survey has slack (without it, seed 1 had not ended after 1,500 s, even with the next row's first form) | 161%, 75%, 55% |
| a holder that was silent during a round of copies is not blamed for it | 42%, 32%, 55% |
| a driver that takes over also asks the workers that stall, and with slack | 0 in all of six seeds |

The last row also has the previous section's changes. My first form of the second excused all holders after any round that made a copy. It gave the
same counts, and I took the one that names the cause. I had blamed the copies for all that was left, but the log showed `job_lacks_copies`, and a
second driver that forgot the segments of whoever was silent just then.

## All changes together

1cf08e0 has the engine of 0.3.0. 142464f also has the split planner, the workers' conditions, the sets of holders and the new task sizes. They ran in
turn on a quiet machine of 32 cores, and every output was checked. In the last run of 142464f the host held the machine's cores back four times as long.

| seconds | 1cf08e0 | 142464f |
|---|---|---|
| crowd test, last commit | 9.07, 7.61, 7.65 | 7.45, 7.71, 8.60 |
| against its ideal | 1.41, 1.19, 1.20 | 1.19, 1.19, 1.19 |
| slowest small job | 0.94, 1.10, 0.90 | 0.98, 0.88, 1.34 |
| spares | 5.5, 4.1, 4.0 | 4.2, 3.8, 4.2 |
| wide test, first job | 9.32, 9.23, 8.59 | 9.25, 9.30, 9.74 |
| next job | 5.07, 5.21, 5.20 | 5.25, 5.33, 6.36 |
| CPU-seconds of coordinators and etcd in that job | 5.6, 5.5, 5.6 | 5.9, 6.5, 7.9 |
| wide test on 12 cores, first job | from an earlier series: 93.3, 52.5, 45.2 | 24.2, 22.9, 26.6 |
| its extra pulls | 604%, 407%, 246% | 6.0%, 0, 4.1% |

So the next job of the wide test is 2 to 4% slower in the two quiet pairs, and its coordinators work more. That was not traced. On 12 cores there
are a few extra pulls again, where the first form had at most 0.12%.

At 032125e, in turn with 1cf08e0, the crowd took 7.9, 7.8 and 7.8 s against 8.1 and 7.7; the third old run gave no result in 110 s. The wide test's
first job took 9.7, 9.0 and 8.7 s against 11.4, 8.7 and 9.3, and the next 5.5, 5.1 and 5.1 against 5.3, 4.8 and 5.1.

## What it costs

After over a quarter of the machines come back from a pause of under 12 s, jobs take longer to give up a machine that then dies: three times
that pause at first, and half as much after each 15 s.

## What is left

Surveys at first had no slack, so a commit copied the blobs of workers that only stalled, and jobs took 170 to 850 s with stalls of up to 4 s. They now
ask such workers and wait for them. Two seeds went from 198 and 233 s to 129 and 121, with no copy made. With stalls of up to 8 s,
where most machines count as dead, no job committed in 1,500 s; that was not tried again after the last change.
