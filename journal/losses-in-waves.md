# What a loss costs a job in waves

**Partly superseded** by [splits](splits.md). They replaced its rules for slow workers.

## The problem

On [the deep bed](deep-bed.md), a healthy job took 58.8 s. It took 107.5 s with a lost rack and 107.7 s with a lost tenth of a cache, where the target is 104. The
simulator could show neither. So `fault_times --bed deep` got 20 machines in ten racks, a cache whose source has a speed, and small jobs. It then showed the same phases.

## The roofline

The lost workers' cells need one more scan of the input, which takes 26 s at the disks' limit. What is left of the first lap needs the links. Done one after the
other, a loss at a share f of the lap gives 62 + 21 f seconds. Done together, it gives 62 s up to f = 0.64, and 82 s at the very end. Reading a cache's tenth again adds 6 s
of the links, and a rack's copies 18 s.

## What was changed

| change | why | what it gained |
|---|---|---|
| After a loss, the waves are walked with a stride of the golden ratio. | That mixes repeated waves evenly with new ones. It also parts the blocks of one file, which one worker has read again. | A tenth lost at 60%: 106.5 to 99.5 s, together with the next. |
| A wave that lacks a block makes room for others. | The job stood still until all blocks were back. | |
| Lost blocks are read in the order of their waves, in small batches. | Waves then become whole one by one, and three units fit beside the job where one did. | With a store of a tenth of the links, and all of the above: 138 to 116 s at the worst moment. |
| A survey's call ends when its worker is missed. | The first lost machine caused a search, which waited 5 s for the second. | Those 5 s. |
| Copies of blocks go in steps within the pull window. | Free streams overflowed the queues. | On real links, 4% of what was sent was lost, in place of a quarter. A load costs 12 workers of 64 MB about 7% more processor time. |
| A commit's copies leave a fixed set once its machine has 1.25 times its share. | One real machine received copies for 23 s after all others were done. | Twenty simulated machines do not show it. |
| Awaited blocks are kept in groups, and the healer rests between looks that only list them. | Each round of the driver walked all of them, and the healer stored the document twice a second. | A lost tenth of 25 TB had not ended after 150 s of real time. |

Two options were not built. Giving re-read blocks waves of their own would balance them exactly, but changes what every worker derives. Making a rack's copies only in the second
lap has no point once there is no such lap.

## Slow workers

Real machines showed that a slightly slow receiver is the common case, and that the simulator had only known ten times slower ones.

- **A receiver at two thirds of the speed set the pace of all.** A verdict needed 1.5 times the usual lap, and the fading memory made that 2 in effect. Now a task is late once it has
  not been idle for a while and is 15% slower than all but a few others. Second attempts doubled what counts as usual, which lifted the verdict that had caused them.
- **A hiccup of a second cost 7 to 10 s.** One verdict made the worker a suspect for half a minute. Now only lateness that lasts adds to the score, second attempts are called off when the first keeps up,
  and each relapse brings four times the rest. With a short memory alone the slow receiver was taken back, and with a long one alone the hiccup lasted, so either may lift a verdict, the short one
  by a stricter rule. That [still flickered](bugs/jobs/verdicts-on-receivers-flicker.md).
- **A disk that became slow near the end** was waited for 14 s, and its second attempts were then starved. A task that gains nothing is now taken to need as long for each open wave: 112 to 94 s.
- **Each loss made three healthy workers late,** since their pulls from the dead hung. Such a task is now measured afresh.

Shedding only a part of a slow worker's cells would cost 2% in place of 7%. It was not built.

## Wrong guesses

- Second attempts had left the task beside them a third of its pulls, so I shared the window by the size of the pieces, and forgot other jobs. Beside 29 small jobs the real queues overflowed: 83.8 s
  in place of 77.7, and a small job took 17 s. The simulator has no queues that overflow. With a whole share for each of their tasks, the links carried only 32 MB/s, and the job took 86.8 s beside a straggler. Each now gets half a share.
- Waves that lacked a block first closed at once. When five of six workers restarted, that walked through all waves and gave their runs to the sixth. They now wait 3 s.
- Small jobs' runs go to disk beside a job in waves, but the disks were not at their limit, so that was left.

## Results

Virtual seconds of `fault_times --bed deep --trials 8`, whose links allow 52. The median and the worst of eight moments are given.

| | before | after |
|---|---|---|
| no fault; with a cache | 59; 66 | 59; 66 |
| a cache loses a tenth | 108, 111 | 91, 103 |
| a rack is lost | 93, 96 | 89, 95 |
| one machine is killed or paused | 84, 91 | 76, 90 |
| its link is ten times slower | 80, 89 | 83, 88 |
| its disk is | 80, 112 | 75, 94 |
| its cores are | 91, 100 | 75, 90 |
| beside 29 small jobs, in two trials | 77 | 77 |
| those, and a cache with a store of a tenth of the links loses a tenth, in four | | 116, 127 |

On 60 real machines, one of which was slow by itself, a cache lost a tenth after 5, 25 and 48 s. The job took 83.1, 84.5 and 95.1 s, in single runs of two commits along the way. The first had taken 103.5 s before the
last change for slow workers. A lost rack took 92.6, 100.5 and 122.1 s before its copies were spread. On fresh machines, 046b6360 took 91.5 s for the last of those, and 77.5 s beside 29 small jobs.

That bed's order tasks hold a third of their share, where real ones hold a fiftieth, and its scan reaches only 80% of the disks. Both make it slower than real machines.

`full_job --cache --gb-each 125` has 100 TB on 800 stand-ins and a store of 100 GB/s. The job takes 112 s, and 224 s if a tenth is killed after 79 s. The target is 300 s, but beside 29 jobs, which this leaves out. The table's last row has them, and its target is 151 s.
It costs the coordinator 160 CPU-seconds on a busy machine, 99 of them on its loop, and 770 MB. Stand-ins have no disks.

## What is left

- A loss at the very end costs a whole scan, whatever is done.
- While blocks are awaited, each search has every worker list all its blocks.
