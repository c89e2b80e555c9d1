# On equally slow disks, a job kept redoing its work

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Three workers of 160 MB had disks of 0.85 MB/s, which is 16 GB and 85 MB/s scaled by 100. A job that the disks could do in
118 s was at 23% after 693 s. In the simulator, jobs of one wave failed to end too, and so did several jobs in a line.

**Causes.** Each was a fixed time that became a verdict.

1. A worker shows no progress while it makes a run or stores a part, and equal workers do not end those at once. A job had patience for
   1 s of that, or 5 s without waves. Each verdict moved work to the others, which made them late.
2. A job in waves gave up its turn and its work if a wave took 10 s.
3. A commit that needed copies dropped a holder's segments after one round of timeouts. A driver that took over forgot the segments of
   workers that took 2 s to list them.
4. The check of stored data paused by the bytes that it had read, and so took half of a slow disk.

**Fix.** A job measures how long its workers usually stand still at work of their own, and all its waits grow by twice that. Waits for other
workers are left out, so a straggler does not raise it. Order tasks now report when they wait for their disk. If too many machines are found late
all the same, the slack becomes half of the time that the job has worked. That bounds the extra work, though not by a count of bytes. The commit and the
takeover wait longer when most workers are slow, and the check of stored data rests nine times as long as it reads.

| virtual seconds, and bytes written for each of the input | the slow devices need | before | after |
|---|---|---|---|
| the tester's disks | 115 | over 575 | 143, 1.03 |
| only their writes are slow | 115 | 338, 2.39 | 129, 1.05 |
| three jobs, disks 100 times slower | 360 | over 1,800 | 460, 1.03 |
| eight workers of 32 MB, whose runs go to such disks | 246 | over 600 | 406, 2.05 |
| the same with cores 100 times slower | about 120 | 183, 2.72 | 128, 2.05 |

**Tests.** `sim/slow_all_over_test.cc`.

**Cost.** One slow worker is passed a little later where workers stand still for seconds. These are the medians and worst of four trials of
`fault_times --bed deep`, whose job takes 60 s without a fault.

| fault | before | after |
|---|---|---|
| killed | 76.9, 82.4 | 78.3, 84.4 |
| link at two thirds | 73.7, 77.4 | 77.6, 82.8 |
| slow link | 73.3, 95.1 | 75.3, 83.3 |
| slow disk | 74.1, 94.0 | 76.8, 99.6 |
| slow cores | 82.6, 94.8 | 84.6, 101.0 |

**What failed.**

- I first counted the time in which a task waited for its memory. Tasks wait for it behind those that a straggler holds up, so one slow link
  cost a job of 2.5 s another 5.9 in place of 0.8.
- I then counted all of a part's storing once it had held up any pull. That gave the deep bed 10 s of slack. A slow link also makes its worker
  silent for moments, each of which began the measuring anew, so it was never found late: 270 s in place of 73. A silence that is shorter than the
  slack no longer does that.
- Slack that grew with all of a job's time, waits included, slowed its way round a machine with broken links, where many are blamed in turn.
- A second tester (a model) froze all disks for 30 s, and left one frozen. The job took the hang for its pace, and waited 139 s more in place of 32.
  A disk that stays stuck for 10 s while most are sound now gets none of the job's slack.
- The takeover's longer wait also held up a job that had given way, which has nothing to take over. `JobsEnd.TwoShortOutagesDoNotAddUp` showed that,
  and such a job no longer asks the workers.

**Later.** The case still failed now and then, [because of the healer](slow-listing-derails-a-job.md). Three machines whose links were all 100 times slower wrote 14 to 81% more,
[because progress was counted in whole pulls](verdicts-on-receivers-flicker.md).

**Still open.**

- With simulated disks of under 100 kB/s, the exchange ended but the commit did not, since the disks' own tests and the storing of documents
  timed out. Since the fourth cause was fixed, one of three such jobs commits.
