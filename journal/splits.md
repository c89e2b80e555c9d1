# Splitting the task that would end last

Shares of cells were equal and fixed, so the slowest machine set a job's time, and one that joined got nothing. Against stragglers the driver had four grades of lateness,
paces, standstills and two slacks of its own, which corrected one another. On 200 real machines they began 31% of the cells twice.

## What was built

`Speeds` measures, `Forecaster` estimates, and `PlanSplits` decides. It searches for the earliest common end at which the heirs can take all that the donors give up.
Jobs of one wave use the same three, with tasks that go whole. A second `Speeds` watches the tasks that make runs, and a worker is simply late or not.

Times the ideal in `unsteady`, 12 workers and 20 s of data. The first column is [the old engine](simulated-fleets.md) on 16 workers and 30 s. The others have the new flow of runs too, and show seeds 1 and 2.

| fleet | before | splits | with a tenth held back until 10% | until 50% |
|---|---|---|---|---|
| steady | 1.03 to 1.04 | 1.09, 1.09 | 1.17, 1.20 | 1.25, 1.20 |
| unequal | 1.54 to 1.55 | 1.24, 1.25 | 1.29, 1.36 | 1.31, 1.22 |
| both | 1.64 to 1.70 | 1.42, 1.25 | 1.34, 1.27 | 1.20, 1.20 |
| mixed | 2.30 to 2.31 | 1.53, 1.51 | 1.54, 1.52 | 1.51, 1.52 |
| borrowed | 2.37 to 2.47 | 1.87, 1.42 | 1.81, 1.61 | 1.81, 1.43 |

By itself, while waves still had barriers, the split gained nothing: 1.59 on `unequal` and 2.41 on `mixed`. All receivers then went at the slowest one's pace, and none could show its speed.
Together with the new flow, 200 real machines took 63.8 s where the links allow 53.9, with 14 splits.

## The rival: a held-back share

The last tenth of each task's places stayed ungiven, and was dealt to whoever would end first. Splits stayed on, since a tenth cannot even out 1 : 2 : 4, nor serve for a death.
Dealt at half-time it is better where machines stall, because it evens out small gaps that no split is worth. But every job then pays for a second task on each worker, and for reading waves
again: a steady one took 10 to 15% longer, and read each byte 1.23 times in place of 1.02. So it was taken back. Its senders read the held-back records again; keeping them on disk was not tried.

## What failed

| first rule | what happened | now |
|---|---|---|
| A stall beyond the patience is the worker's new speed. | On evenly slow disks, a task at 77% lost nearly all its cells for one long store, and the job took twice what the disks need. | The stall is expected to last 3 times as long again, or 8 times if the worker is silent. |
| Split as soon as the forecast says so. | 497 equal real machines made 2,810 splits in 80 s. Each heir added 497 small pulls a wave, which slowed its host and caused the next. | Nothing before 6% of the job; three standard errors; two checks; each heir raises the bar. |
| Each donor must pass that bar by itself. | The first round raised the bar, and shut out donors that were as slow: `both` took 1.61. | Once one passes, all lasting gaps join the round. |
| Speed is cells over busy time. | Small pulls are mostly requests, so a narrowed worker seemed slower, and was narrowed again. | A small share that keeps up does not lower the estimate. `borrowed` went from 1.81 to 1.54 in one seed. |
| The time to read waves again follows from the job's idle time. | A slow tail inflated it, so the tail was never split: `borrowed` took 2.13. | A quarter of the job's busy time, unless receivers are mostly idle. |
| A disk that fails its test unlike the others hangs. | Evenly slow disks do so in turn. | It must stand out for 30 s. |
| Tasks of one wave are judged by speed like the others. | A crowd without a fault had 62 extra tasks, where 16 are allowed. | Only without a crowd, and after 30% of the job. It has 1. |

A takeover sometimes restarted half of the tasks, and I first blamed the adoption of split tasks. But workers dropped any task that was stuck and not asked about for 2 s, and a task in waves
is stuck whenever its driver is away. Those now get 10 s.

## What remains

- `mixed` and `borrowed` miss their targets of 1.25 and 1.30. [Rounds of splits](rounds-of-splits.md) replaced the rules for when to split.
- Speed is measured in slots. Very uneven records count as noise, which delays right splits.
- Scores and the slack of the membership stay. Without scores, each small job would spend about a second on finding the same slow machine.
- The straggler rules did not get shorter: with the forecast, they have about as many lines as the old ones.

## Two ways in which a stalled task was never moved

A test of a hanging disk once stood for four minutes beside an idle worker. With two workers at work the stalled one was the median, and no worker counts as more than three times as quick as that.
So once the first seconds had passed without a split, every heir seemed slower than waiting: in a unit test an idle worker's speed fell to 6e-13 of what it was. Stalled workers are now left out of the median.
With the other workers paused for a second or two, the program before stood in 4 of 4 runs, and the new one ended in 12 of 12.

A tester (a model) then found a second way. An heir's room was counted in tasks and compared with cells, so one heir could never take a task of eight. An idle worker now takes all that is stalled, a few at a time.
With two workers of which one hangs, 14 of 14 jobs then ended, in 15 to 83 s, where none had. 280 healthy jobs had no split, before or after.
