# Slow senders, and what the unsteady fleets still miss

## The problem

Links of 1 : 2 : 4 took 1.51 times the ideal when stored and 1.64 when cached, against a target of 1.25. Each byte was read twice, so the first guess was the rescans of splits.
That was wrong: the benchmark's files lie in memory, and the later splits were a symptom.

The runs below are `bench.epoch.unsteady --quick --mb-each 80 --mbit 20`: 48 real workers, and an ideal of 32 s where no machine stalls. That is a third of the usual data, so start and end weigh more.
Six ran at once on five quiet cores each, with switches in one program. Each figure is one run, and every epoch was read back. Rates are from `--logs`, between 20% and 70% of the bytes.

## 1. Pulls from slow senders filled the windows

The three kinds of link allow 1.07, 2.14 and 4.29 MB/s. They sent 1.07, 2.13 and **2.42**. The quick senders did not lack work: like the others they had about three stripes made and unsent,
and they held a copy of 72% of the blocks. They were not asked. A receiver asks the sources in turn for three pieces each, and the pulls that wait at full links take up its window.
So a quick source is asked hardly more often than a middling one. The driver then sees it send no more, and gives it no more. Receivers starve unevenly, seem slow, and are split again.

| stored, seed 1 | times the ideal | quick senders' MB/s | read | rounds of splits |
|---|---|---|---|---|
| as it was | 1.58 | 2.42 | 1.86 | 3 |
| the driver queues two more waves | 1.60 | 2.32 | 1.83 | 3 |
| a sender's unsent bytes follow its speed | 1.59 | 2.58 | 2.16 | 3 |
| that, with pulls of twice the size | 1.69 | 2.46 | 2.32 | 4 |
| pulls of half the size | 1.44 | 3.37 | 1.41 | 2 |
| a window twice as wide | 1.35 | 3.47 | 1.83 | 3 |
| a pull leaves the window after twice a quick source's time, and 48 may have left | 1.34 | 3.24 | 1.77 | 3 |
| one piece from a source that takes twice a quick one's time, and pulls half as large again | 1.38 | 3.86 | 1.54 | 2 |
| **one piece from a source that takes 1.4 times a quick one's time** | **1.24** | 4.09 | 1.41 | 2 |

A quick source is the one at the lower quartile. The last row is kept, as a third of a usual pull, so that a wide job's pulls do not shrink to a piece of 8 kB. It changes nothing where a piece has 128 kB,
as on large workers. The wider windows put more in flight, and [497 machines already lose packets to that](where-the-time-goes.md#497-machines-the-answers).

## 2. A slow holder had all its blocks in one part of the job

A cache's shares follow the links. Slots are sorted by home and dealt to the waves in turn, so a home with 18 blocks had them in 18 neighbouring waves of 42. It stood idle in the others, and could not keep up in those.
The slow links sent 0.74 of 1.07 MB/s, and the last 3% of the bytes took 10 s of 48.

Waves now open in steps of their number over the golden ratio, which spreads any stretch of them over the job. The last 3% then take 3 s. It is done only if one home has 1.5 times the blocks of another, since a source is read best from its start.

## What each gained

| times the ideal, by seed | neither | smaller pulls | scattered waves | both |
|---|---|---|---|---|
| `mixed`, stored | 1.58, 1.57, 1.54 | | | 1.31, 1.29, 1.31 |
| `mixed`, cached | 1.58, 1.63, 1.53 | 1.49 | 1.33 | 1.25, 1.24, 1.23 |
| `both` | 1.24, 1.20, 1.25 | | | 1.24, 1.19, 1.20 |
| `borrowed:6.7` | 1.63, 1.69 | | | 1.52, 1.57 |
| `spot --datasets cached` | 1.43 | | | 1.29 |
| `steady` | 1.11 | | | 1.09 |

Stored homes are even, so there only the pulls change. The steady job's workers used 15.5 CPU-seconds a GB in place of 14.1, in one run each. The host took time from the cores during the last column,
which may be why `mixed` took 1.31 there and 1.24 above. The crowd test, the wide test and separate machines were not run.

## What is still missed, and why

**`mixed`, stored: 1.29 to 1.31.** In mid-job the links now carry 94% of their sum. The first round of splits comes at 6 s, and until then the quick receivers have equal shares. The last 3% of the bytes, and the commit, take 4 to 5 s.
With half as much data again, on links as much quicker, the round came at 3 s, and one run took 1.21.

**`borrowed`: 1.52 to 1.57, against 1.30. Splits make it no better.** They follow a slowness that has passed by the time the heirs have caught up, and cause all of the second read.

| `borrowed:6.7` | seed 1 | seed 2 | read |
|---|---|---|---|
| three rounds, as now | 1.52 | 1.57 | 2.15 |
| no split for speed | 1.42 | 1.52 | 1.06 |
| without smaller pulls: three rounds; no split; a first round at 50% | 1.63; 1.48; 1.52 | | 2.22; 1.06; 2.21 |
| no split, twice the window, and pulls that leave it early | 1.33 | | 1.06 |

Without splits, 97% of the bytes have arrived after 47 s, and the unluckiest receivers need until 58 and 62 s. That is a bound: computed from the plan of the usual `borrowed`, the unluckiest of 48 links needs
1.44, 1.44, 1.52, 1.28 and 1.34 times the ideal for an equal share, in seeds 1 to 5. So 1.30 needs heirs that take only the later waves. The first round cannot simply be dropped, because at that moment
this fleet looks like `both`, which needs it.

**Very uneven records: 1.08 to 1.13, against 1.10.** With one set of data, equal workers were split: eight tasks in a run of 1.18, and two in one of 1.13. With splits turned off the same data took 1.11.
Another set had no split, and took 1.08 and 1.11. So needless splits cost up to 0.07, and read 1.73 in place of 1.16. Progress is counted in slots, so a worker that pulls a very long record probably seems slow. That was not shown, nor fixed.
The rest is the end: the links are full until 90% of the bytes, and the last tenth takes 4 to 5 s in place of 3.

**96 workers on busy cores: 1.43 to 1.56, against 1.25.** This is `busy --workers 96 --mb-each 120 --mbit 40` on 12 cores, with and without the changes side by side.
Four pairs took 1.56, 1.53, 1.43 and 1.43 with them, and 1.49, 1.56, 1.34 and 1.39 without. So the smaller pulls may cost 3% here, which four pairs cannot tell from chance. Without them, and beside only light runs, it took 1.31.
One program thus spans both the 1.36 and the 1.45 that looked like a regression. The cores are full, and the workers use only 30 to 40% of them. Seven of the nine runs had no split.
In the run of 1.31 the links carried 4.7 of 5 MB/s once under way, but half of that in the first 3 s, and the last tenth of the bytes took 6 s. The sampler starves too, so the cause is not established beyond that.

## Copies for speed beside a holder that is away

While a job goes on without one of a cache's holders, waves wait for its blocks, and the other holders' queues say nothing of their speed. They then copied each other's blocks from the source, and so read files that were never lost.
So they copy for speed only while all holders send. The first form of that rule asked whether each holder may be given tasks, which one that drains may not, although it sends its blocks to the end.
One drain thus stopped all such copies. The rule now asks whether the holder answers and is not late. That was not timed.

## What a second look found

Nine real workers on links of 16, 32 and 64 Mbit/s shuffled uneven caches and stored data under losses, takeovers, pauses, drains and joiners. Every epoch had the local command's bytes.

**Lost blocks are still read again by their waves' numbers**, which is no longer the order in which scattered waves open. A wave that lacks a block makes way after 3 s, so this was left.
With `mixed` links, a cache of a store, and two quick machines lost early, the job took 1.72, 1.61 and 1.62 times the ideal, against 1.83, 1.75 and 1.76 before these changes. The cores were busy.

**A takeover while a cache's holder drains makes the job crawl, with or without these changes.** A job of about 15 s took 41 to 89 s with them, and 28 to 98 s without. A drain alone took 36 and 39 s, and a takeover alone 11 s.
The links stand nearly idle, also once the drain has copied all blocks and while the holder still has them. The job waits for no input, and logs nothing. Stored data did not show it in one run. [The cause](bugs/jobs/crawl-after-a-takeover.md) was found later.
