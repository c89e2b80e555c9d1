# What a crowd costs beyond its bytes

## The problem

After [seats](seats.md), the mix ended at up to 1.38 times its ideal in the crowd test, middling jobs at 1.9, and slow cores cost
one job 3.8 s. None of it had been profiled. Until the last section, times are from the simulator or from one
quiet machine, and profiles and counts are from a busy one.

## The profile

One run of the crowd test under `perf record -a -g`, at d317b444. The large job alone is scaled to the mix's 20 GB.

| CPU-seconds | alone | the mix |
|---|---|---|
| all of eshuf | 108 | 249 |
| first use of a page of the virtual machine | 2 | 55 |
| closing runs | 0 | 22 |
| other writing and reading of files | 23 | 42 |
| the rest of the 32 workers that get tasks | 71 | 90 |
| the 768 others: heartbeats, blocks, spares and readers | 8 | 28 |
| readers' own processes | 0 | 6 |
| coordinators | 4 | 6 |

I had expected small pulls, connections and the coordinator to lead. The kernel's pages did. A job alone writes its runs over the
files of the job before, and its segments into pages that were just freed. The mix holds the runs of all jobs at once.

Of the 22 s of closing, 19 were spent on one lock, because every worker freed its pages at the moment of a job's release. A release
also counted as a second of a spare file's life. Files are now closed only in each worker's own sweep (9d28a39e).

## Middling jobs

I had blamed the partition task for each block. Eighty hosts of ten workers on one machine's loopback addresses showed a second
cause: 30 jobs of 433 MB started about 0.4 s apart, though the window had room for 24. Each admission took several answers of etcd
in turn, on a loop that was busy. All that fit now start in one transaction, and 32 fill the window (a0f7807c).

A run is a range of slots, and slots are ordered by their worker's id, so neighbours in that order were on different hosts.

| to join a host's blocks | why, or why not |
|---|---|
| order slots by the roster's hosts | Two drivers of one job may know different workers, and would disagree. |
| several runs in one call | Still one call for each of 280 workers, and as many pulls. |
| ids that begin with a hash of the host (chosen, d8b23d2a) | No message or format changes. Workers from before keep their ids, and gain only the fewer sources. |

On real machines, 72 jobs of 470 MB went from 1.92 times their ideal to 1.28. The two changes were not measured apart.

Extra connections came from the pool's rule: with more than 256 peers, no second idle connection was ever kept (2bec798b).

## Slow cores

The simulator had no host with more workers than cores, and put the cost at 1.4 s. `fault_times --bed shared` has such hosts, and
its log showed two causes. A machine that was late with its partition tasks lost them, so was late no longer, and got order tasks.
And its finished runs stayed until they had held up the pullers.

| six moments of the fault; 4.0 s without | seconds |
|---|---|
| before | 6.6, 6.0, 6.6, 5.5, 5.4, 5.3 |
| a verdict stands for a while (not committed alone) | 4.8, 6.0, 7.3, 5.3, 5.2, 6.4 |
| and a late machine's runs move at once (40c3eabf) | 4.6, 5.1, 6.1, 5.6, 5.1, 4.6 |

In ten moments, at bada228, slow cores cost at most 2.2 s, a slow link or disk 2.0, a pause 1.5, a cut 1.4 and a kill 1.2.

The simulated crowd with one machine dead and one slow took 34.4, 38.0 and over 40 s in three seeds, and now 24.0, 18.5 and 24.6.
Without a fault it takes 14. The changes were not measured apart. In the seed that I read, the last ten seconds came after every
exchange had ended. With two machines silent, jobs must make copies before they commit, which is the likely cause.

A paused machine costs as much as before. I guessed that its runs and segments wait for each other. By reading, pullers report it
about 0.3 s before its last heartbeat is overdue, so those overlap already. The 2.2 s of real machines did not appear here.

## Readers

A rebuild for a waiting reader began when the holder was taken for dead. It now begins when the holder is overdue (665c15a0).
With eight epochs being read, the worst reader's waits add up to 4.7, 7.8, 8.3, 5.6, 4.4 and 11.2 s in six seeds. That is no gain
on [the earlier 4.8 to 9.9](silent-machines.md). The rest is three or four rounds that share the disks, and later the dataset's repair, which
[is not held back](rebuilding.md).

## A hung disk beside full ones

The stall that [the collapse](collapse.md) left had a wider cause than I had read. Also outside a crowd, a late task counted as work
under way, so its job never gave way (44a7bffb). That fix passed its test by luck: jobs were admitted again on the hung disk's free
space, and gave way in turn. Leaving out suspects' disks failed, since a machine is a suspect only for a while. Now a worker whose
disk does not answer reports no room (dc11030d).

## Fewer mechanisms

Takeovers draw on the budget for extra work, in place of a rule for coordinators that come back, and the budget has one rate in
place of two (87e0316a). Named durations in `cluster/` fell from 164 to 150: three with those rules, and eleven that were other
names for one wait (e440b61c). The code did not shrink. Those two commits add 4 lines, and all this work adds about 200.

Priority is still one class that three queues read in their own units, and workers still share memory between teams beside the
scheduler. Partition tasks have no seats, so that cannot go without a run on real machines.

## Results

Ten crowd tests at 5e75dcc took 9.3, 8.0, 8.4, 7.4, 8.3, 7.4, 9.2, 7.9, 7.7 and 7.5 s. That is 1.13 to 1.40 times the ideal, and 1.19
in the median, where it was 1.21. The worst is again the first on a new machine. None made an extra task, pull or connection.

On 80 real machines, 280ed2a ran first, and then f2f6cbd, which has none of this work. These machines were slower than
[the earlier ones](seats.md): the largest job alone took 2.7 and 3.0 s, where it had taken 2.3.

| | last commit, s | against its own ideal | slowest small job, s | tasks | extra connections |
|---|---|---|---|---|---|
| the mix at f2f6cbd | 12.1, 10.6, 11.4 | 1.18, 1.03, 1.11 | 0.84, 0.72, 0.51 | 30,000 | 2,500 to 5,000 |
| the mix at 280ed2a | 11.1, 12.3, 11.6 | 1.18, 1.31, 1.24 | 1.42, 1.64, 0.99 | 22,600 | 0 to 38 |
| one machine dead and one slow | 12.0, 12.4, 12.5 | 1.28, 1.32, 1.33 | 1.7, 1.0, 1.8 | | |
| a third paused for 5 s | 24.9 | | 7.2 | 27,900, and 21,600 extra | 4,000 |
| all coordinators paused for 5 s | 15.0 | | 6.1 | | 2,400 |
| the first burst | 13.0 | 1.39 | 1.6 | | |
| four times the jobs | 36.5 | 0.97 | 2.5 | | |

So the mix as a whole gained nothing, and **its small jobs got slower**. I suspect the larger window, which now admits 32 jobs at
once, but have not tested that. A dead and a slow machine cost less than before. **A third of the machines paused cost 13 s, where it
had cost 7,** in one run whose logs were lost. The simulated crowd does not show it: 18.9 and 18.6 s now, and 18.9 and 19.5 s at
f2f6cbd, with 14% more extra tasks now. The rule that keeps a late machine late is the first thing to look at, since its rest grows
with the number of machines.

*The commits d317b444, 9d28a39e, a0f7807c, d8b23d2a, 2bec798b, 40c3eabf, bada228, 665c15a0, 44a7bffb, dc11030d, 87e0316a, e440b61c, 5e75dcc,
280ed2a and f2f6cbd are not in the history. They were joined into 1b4e970, which has the code that was kept.*
