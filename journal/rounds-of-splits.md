# Few rounds of splits, and what really slowed the heirs

## The problem

With [splits](splits.md), real processes still took 1.32 to 1.41 times the ideal on `both`. On 497 equal real machines two jobs took 113 and 130 s where the links allow 64.
Each had about 270 splits, from 7% to 73% of the job, and then a tail of 22 to 38 s in which every disk read at its cap while the links were idle.

`unsteady --timeline` was added to see what each link carries in each second. It showed three separate causes.

## 1. A held pull shut out the worker's other task

After the first split, two or three quick senders in turn carried a tenth of their link for about 3 s, with three runs ready. A worker's tasks took turns at one connection to each source.
An heir asked for a run that did not exist yet, and the source held that pull. It would make the run once half of its ready ones were pulled, but the tasks that wanted those waited for the heirs' turns.
Only the hold's limit of 1 s moved things on. Now a task passes over a source that another task is using once, and then opens a second connection.

My first guess was that a sender which had been idle counted as slow, and so gave its blocks away. Five other ways to weigh senders' speeds changed nothing for the better.
The tail in which 200 real machines [all waited together](where-the-time-goes.md) looks the same, but that is not shown.

## 2. Splits were made early, often, and on wrong speeds

| what was wrong | now |
|---|---|
| A slow worker was overrated by a quarter: by its quick start on its own pieces, by a guess that leaned to the median, and by waits that all workers share. | The start is soon forgotten. Speed is what a worker gets done, unless it waits more than the median one. |
| A small share that kept up could only raise its estimate, which drifted from 0.72 to 0.90. So nothing corrected it. | That rule is gone. |
| A scan was taken to cost a quarter of the job. On the 497 machines it took 30 s of 85, beside the first reading, and short records lie on every page. | It is measured from how long runs take. Heirs need the passed waves and the unread ones. |
| Any check could start a round, and each round has the passed waves read again. | The first waits for 18% of the work, and each later one for 2.5 times the last, or 35% more. |

Waiting is cheap while only a minority is slow: the others are busy, and senders keep what a slow worker lacks. By formula, a quarter of the links at 60% cost 1.2% more at 18% than at once.
It is dear if quick links stand idle, so the first round then comes at 8%. With stand-ins on `both`, a single round at 10% and at 30% took the same time.

## 3. A quick worker's window was as small as a slow one's

Its heirs shared the window of its first task, and pulls from slow sources filled it. Now each heir widens it by its share.

## What each gained

Times the ideal in `unsteady --workers 12 --seconds 20`, seed 1. Each column adds to the one before.

| fleet | before | 1 | 2 | 3 |
|---|---|---|---|---|
| unequal | 1.25 | 1.19 | 1.14 | |
| both | 1.31 | 1.19 | 1.18 | 1.19 |
| mixed | 1.56 | 1.49 | 1.38 | 1.32 |

Those had the first round at 22%, and later ones at 1.5 times the last. On `borrowed`, four seeds then took 1.42 to 1.90 and read 1.52 to 1.64. With 18% and 2.5 times they took 1.57 to 1.73 and read 1.18 to 1.43,
so chasing a passing slowness gains nothing. The limit of 35% lets a first split on a half-known speed be corrected.

Real processes had the earlier figures too. They ran on a very busy machine, once each, as `bench.epoch.unsteady --workers 20 --mb-each 160 --mbit 40 --quick`. Every epoch was read back.

| | times the ideal | read | written |
|---|---|---|---|
| `both`, before | 1.41 | 1.17 | 1.07 |
| `both`, seeds 1 to 3 | 1.13, 1.16, 1.20 | 1.28, 1.46, 1.25 | 1.07, 1.08, 1.08 |
| `mixed` | 1.28 | 1.31 | 1.20 |
| `borrowed` | 1.50 | 2.37 | 1.37 |
| `steady`, 16 workers of 32 MB | 1.08 | 1.11 | 1.14 |
| `busy`, likewise, with no split | 1.37 | 1.11 | 1.11 |

So the later first round costs reads. With 200 stand-ins, `both` takes 1.34, 1.34 and 1.40, and seed 1 took 1.39 before. They never had the first fault.

## With the final spacing, and other changes of the same day

| | times the ideal | read |
|---|---|---|
| real `both`, seeds 2, 4 and 5 | 1.28, 1.20, 1.21 | 1.21, 1.20, 1.22 |
| real `mixed` | 1.47 | 1.32 |
| real `borrowed` | 1.59 | 2.01 |
| simulated `borrowed`, three seeds | 1.41 to 1.75 | 1.54 to 1.66 |
| 800 stand-ins on `both`, which took 1.64 | 1.38 | |

So the wider spacing saves reads, but a third round often comes on `borrowed`, and seed 2 of `both` lost the second round that it had gained from.

**`mixed` got worse again.** In the simulator it takes 1.42 with either spacing. Meanwhile pulls had been made to fill until they have 128 kB, and with 80 kB it takes 1.31. On real processes the quick senders
now carry 60% of their links, where they had 80%. Larger pulls from slow senders probably fill the receivers' windows.

So pulls are now rounded up only in jobs of more than 48 sources.

| times the ideal, by seed | always rounded up | only in wide jobs |
|---|---|---|
| simulated `mixed` | 1.42, 1.43 | 1.30, 1.32 |
| simulated `both` | 1.30, 1.23 | 1.18, 1.21 |
| real `mixed`, 12 workers of 100 MB, in turn on a very busy machine | 1.30, 1.32, 1.28 | 1.20, 1.22, 1.32 |

The crowd test's large job has 32 workers, and so gets its smaller pulls back. That was not timed again. [With 16 segments](slower-than-050.md#the-large-job) it had taken 1.82 to 1.92 s with them, and 1.75 to 1.92 s with larger ones.

## A very slow link that seemed broken

Eight real workers had 32 MB, 40 MB of data and 24 Mbit/s each. Two links had 35% of that, and two more fell to a tenth, just after the first round of splits and 4 s later.
A puller on such a link can get no answer from a source for seconds. With one such pair, the job did without the *source*, however quick, and redid all of its task. It now prefers an end that has less than half of the median speed.

| on a very busy machine | seconds | runs that blamed another worker than the two slowest |
|---|---|---|
| before | 32, 32, 38, 38, 40, 54, 61, 72, 130 | 4 of 9 |
| after | 34, 36, 37, 38, 39, 43, 45, 56 | 0 of 8 |

**This does not cure the run of 130 s,** which blamed the right workers, one after the other. The cells of the second went to the first, and most of them then back. Probably no other worker had memory for one more heir.
With 64 MB, one run took 31 s. The run of 56 s blamed nobody, and the medians do not differ: the change removes one cause of slow runs.

## What failed, or was left

- **`borrowed` stays far from 1.30.** With 48 stand-ins and three seeds it took 1.53 to 1.92 with no split at all, and no better than 1.57 with one or two rounds at any of the moments tried. A machine that slows down
  near the end needs three times as long for what it lacks, and its heirs would need all of that work again, and a scan. Only an heir that takes just the later waves would help, and that needs segments whose parts lie on two workers. It was not built.
- **Crediting a worker with the square of its spare time** overloaded the quick ones: `mixed` took 1.44 and 1.41 in place of 1.41 and 1.39.
- **A window three times as wide** took `mixed` from 1.38 to 1.31, like the third change. But the 497 machines already lose packets to too much in flight.
- **Bounding the scan by the receivers' busy time** split a job on evenly slow disks, which then took over twice what they need. The bound is now the job's real pace.
- **Leaving a worker's own pieces out of the doubt** split a job on three equal machines. With that doubt the same for all, a worker at a quarter of the speed was never split after a takeover. It now shrinks with the speed.
- **Run memory for the longest records,** only where pulls keep 128 kB, changed nothing on 8 simulated workers of 64 MB in three seeds. It is not in use.
