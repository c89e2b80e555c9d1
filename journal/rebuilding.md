# In which order to rebuild

## The problem

With one copy at the commit, a reader can meet a lost segment. Any such reader used to start a rebuild of all
that its epoch had lost, with a whole partition pass, and got nothing until the last segment was made.

`build/reader_waits` measures this in virtual time: 16 machines, 512 segments an epoch, eight epochs with one
reader each, and one machine lost. The target is a wait of 5 s beyond the 2 to 2.5 s of noticing. Data and
speeds are a hundredth of the real ones, but frames and messages are not, so small steps are slower than
they would be.

## What one round costs

Alone, one segment of 750 kB took 2.3 s. Each disk read 1.25 MB, which is 5% of its part of the dataset, and
all wrote 2.3 times the segment, runs and documents included. That is 0.8 s of reading, 0.7 s for one link
to pull it, and 0.5 s to write it. With pages of 64 KiB the same round would have read about 30% of the
dataset, which is one reason why blobs are now checked in pages of 4 KiB.

## What was tried

Seconds, for each seed that was run. The first two rows are from before the healer repaired datasets at full
speed, which makes the later ones harder.

| | commit | longest wait | a reader's waits added up, mean |
|---|---|---|---|
| all at once, without the filter | `9ab215f` | over 400 | 396, 404, 406 |
| the wanted segment, then rounds of 1, 2 and 4 ahead, then a scan for each epoch | `0bdcd89` | 24.0, 30.7 | 25.5, 31.3 |
| the wanted segment, then small rounds ahead; scans only for unread epochs (chosen) | `7f7d866` | 11.7, 9.2, 10.6 | 9.2, 10.1, 7.4 |
| the same, but no round ahead begins while a reader waits | not kept | 8.7, 9.3, 11.8 | 8.3, 9.4, 7.4 |
| the same as chosen, and the dataset's repair trickles while a reader waits | `23eeb64` | 9.4, 7.7, 8.8 | 7.3, 7.5, 7.1 |

**Doubling** seemed right because it costs little more than one scan on any disk. But a disk serves in order
of arrival, so a round for a waiting reader took 9 to 29 s beside a scan or beside other epochs' large
rounds. Small rounds keep the queues short, and with small pages 16 of them read little more than one scan.
On a disk that is slow to seek they will cost several scans. That was not measured.

**Scans must stop.** With a single epoch, the healer began its scan 5 s before the reader reached a lost
segment, and the reader waited 22.9 s. Nobody knows that an epoch is being read until a reader fails. So a
scan is given up whenever a reader waits, and its work is lost.

**My first small rounds were no better than doubling:** 36 and 42 s added up. I blamed the rule that they wait
for readers' rounds, and removed it, with little gain. The log then showed one epoch taking every turn. A round
had inherited the rank of the request that started it, and semaphores serve lower ranks first.

**Letting the repair trickle** saved about 2 s of the longest wait, and ended the dataset's repair 4 to 18 s
later. The dataset is what cannot be made again, so `2243040` took it back.

## Why the target is missed

A wanted round takes 3.5 to 5 s beside the three rounds ahead that three coordinators run, and about 10 s
while the dataset is being repaired at full speed. Priorities order memory and threads, but the simulated
disks and links serve in order of arrival. The driver also finds healthy workers late in these short rounds, about 270
times in a run, and makes their runs again. Rebuilds no longer add to workers' scores for that reason.

Telling coordinators where every reader is, before it fails, would let most rounds run ahead of need. It
would cost a request every few seconds from every reader at all times, and was not built.

## Readers that look ahead

The false verdicts of lateness were not the cause. The longest waits were those that met the dataset's repair,
which begins 15 s after the loss. A reader can use the time before that, and the time before it needs a segment, without
asking a coordinator. Once a second it reads one byte of each of its next eight segments that have a single live
holder, and reports those that fail.

| seconds, for seeds 1, 2 and 3 | commit | longest wait | a reader's waits added up, mean |
|---|---|---|---|
| before | `f78a593` | 12.0, 13.5, 12.1 | 8.7, 8.3, 7.5 |
| five seconds more patience with late workers | not kept | 13.3, 11.8, 12.2 | 13.0, 8.9, 8.7 |
| readers report early, and all such rounds start at once | `b3238f5` | 10.5, 11.7, 7.1 | 2.1, 7.1, 4.7 |
| early rounds take turns with the rounds further ahead | not kept | 6.1, 8.8, 6.3 | 3.8, 6.0, 2.7 |
| early rounds take turns among themselves, and those further ahead wait for all others (chosen) | `089f402` | 5.9, 7.7, 6.2 | 2.6, 2.5, 2.6 |

With all at once, six rounds began within a second of noticing, and the one that a reader really waited for took
9 s among them. Seeds 4, 5 and 6 were not used to choose, and gave 10.5, 4.9 and 8.8 s. So the target of about
7.3 s is met in three seeds of six.

That helped only a reader that streams a range of several segments, such as `eshuf cat`.
[Coordinators now look ahead](silent-machines.md), for every kind of reader.

## How long a reader waits before it gives up

`--patience 5` once took 182 s, because each layer had a timeout of its own and began it anew: two for each
holder, and a minute for the coordinators. And a reader that had once been told of a rebuild believed it for
ever. Since any task can be cancelled, the deadline is now one watch that runs beside the whole attempt. Only
bytes, or a coordinator's fresh word of a rebuild, put it off. A rebuild that has failed is no longer
announced, or a missing in-place file would keep its readers waiting through one try after another.
