# Tasks that grow with the data

## The problem

An order task takes a piece of every run, so pieces number runs times order tasks. Both were about 1% of a large worker's memory, whatever the
job. At 12 TB on 800 workers a piece had 1,946 bytes. One costs about 3.8 µs of a worker's event loop, so the loop needed 29 s where the link needs 12.

## Options

| option | why, or why not |
|---|---|
| both always about 2 GB | Pieces of 333 kB at 12 TB. But a task uses one core, and only one or two such tasks fit beside the runs in 16 GB, so the cores would bind at every size. Not built. |
| both grow until pieces have 16 KiB, while three of each still fit (chosen) | Jobs whose pieces are that large keep their sizes, and with them all that was tuned on the beds. |
| 32 KiB | At 12 TB only three order tasks would fit, so one or two cores would have to sort 1.2 GB/s. Calculated. |
| a job far larger than memory does not stream, and makes its runs in the order tasks' memory | Pieces three times as large again at 120 TB, by calculation. Not built, since [waves](waves.md) are to replace that case. |

## Each change

`full_job --no-faults`: 12 TB on 800 stand-in workers. The machine was busy, so the coordinator's CPU time is rough.

| | order tasks | runs | pieces | the least, bytes | coordinator's messages; CPU-seconds | its connections |
|---|---|---|---|---|---|---|
| before | 68,800 | 89,600 | 6.2 billion | 1,946 | 1,645,000; 24 | 24,032 |
| order tasks grow (e5bb09b) | 12,000 | 89,600 | 1.1 billion | 11,160 | 986,000; 18 | 12,032 |
| runs grow too (3a61f9b) | 27,200 | 32,800 | 0.9 billion | 13,450 | 799,000; 16 | 11,232 |

On the deep bed, the tenth-scale bed, the simulated large one and the wide test, `SizeJob` gives exactly the same sizes before and after.

The second change gains few pieces at this size. It gives the cores back, since order tasks need not grow as far. At 120 TB both are at their limits, and
pieces have about 3 kB by the arithmetic of `sizing.cc`, where they had 147 bytes. That size was not simulated: its load had not ended after eight minutes.
On real processes, with the sizes forced, runs of 429 MB and one order task of 1.2 GB gave the same bytes as 0.3.0. They were not timed.

I expected the coordinator's time to fall with the tasks, which are 2.6 times fewer. It fell by a third. Its 25,600 lists of runs are the same, and a long
task is still asked about every 0.4 s.

## How many tasks pull at once

Two did, [so that links and disks do not take turns](streaming.md). One worker was therefore no faster on 32 cores than on 8. To let all pull would bring
that lockstep back, so half of the tasks that the cores can use now do (bcc794f): two on four cores as before, and eight on sixteen. It has no effect on any count.

6 GB that do not compress, in memory on a quiet machine; three runs in turn with its parent, every output checked:

| seconds | before | after |
|---|---|---|
| one worker of 16 GB on 8 cores | 3.97, 4.00, 4.20 | 3.64, 3.26, 3.24 |
| on 16 | 4.19, 4.51, 3.94 | 2.50, 2.53, 2.36 |
| on 32 | 4.70, 4.90, 4.65 | 2.33, 2.50, 2.52 |
| four workers of 4 GB on 32 | 1.56, 1.47, 1.52 | 1.54, 1.46, 1.46 |

The processor time stayed at 20 to 27 s. It has not been timed on capped links with more than four cores.
