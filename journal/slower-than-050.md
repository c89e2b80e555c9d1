# Why small jobs and the wide test had become slower than in 0.5.0

## The problem

In the crowd test the median small job took 1.8 times as long as in 0.5.0, and the large job 13% longer. The wide test had a third more CPU time on the metadata hosts
([the figures](where-the-time-goes.md#the-wide-test-and-the-crowd-test)). There were four causes, and only two lay in the exchange.

## Small jobs

I expected the extra pulls to be the cause. But on a small, overloaded copy of the crowd test, most of a small job's own time was `planning`.

- **Reads of etcd.** The checks for closed teams had raised a job on a lent dataset from four reads in turn to eleven. Now four are made side by side at the start. They
  yield conditions that guard all that was read, so the commit reads nothing unless it is refused. After this change alone, the median small job took 0.91 and 0.62 s on 32 quiet cores.
- **The queue.** In those two runs a small job ran for only 0.2 s. The window of small jobs has 24 places, and the mix has 26 jobs of 60 to 700 MB that take over a second.
  So a job now counts as half a place against one of less than half its size. That bounds a coordinator's small jobs at 48. 0.5.0 had the same queue.

A token that a coordinator has not seen for a moment still costs four reads in turn, where it cost two. Their order guards against a restore, so I left them.

## The large job

Runs of small workers now stay in memory, which halved their stripes: 72 waves where 0.5.0 had 36. A pull took further runs only up to 128 kB, so two of 81 kB never went together.
Each worker also had 32 segments in place of 16, for finer splits. The variants ran in turn on one cluster of 32 quiet cores, four times each.

| the large job alone | seconds | pulls | tasks |
|---|---|---|---|
| as it was | 2.31, 2.05, 2.07, 1.95 | 72,000 | 2,300 |
| 16 segments | 1.82, 1.84, 1.92, 1.88 | 72,000 | 2,300 |
| pulls of up to 256 kB | 1.81, 1.95, 1.95, 1.83 | 43,000 | 2,300 |
| pulls of up to 512 kB | 1.99, 2.08, 2.04, 1.99 | 49,000 | 2,300 |
| **16 segments and 256 kB** | 1.84, 1.92, 1.75, 1.80 | 51,000 | 2,300 |
| stripes of twice the size, with two waves in memory | 1.98, 1.90, 1.88, 1.78 | 36,000 | 1,200 |
| the stripes of 0.5.0, in scratch files | 1.89, 1.91, 1.85, 1.77 | 36,000 | 1,200 |
| those and 16 segments | 1.82, 1.74, 1.76, 1.69 | 36,000 | 1,200 |

The last is the quickest here, where files lie in memory, but it writes each byte twice. So a pull now takes runs until it *has* 128 kB. The 32 segments are for each host,
since workers that share a host are equally quick.

## The wide test

I suspected the driver's forecasts. They were not in the profile, and all three coordinators used about the same time. Every node called every coordinator twice a second,
to hear of `eshuf cluster stop`, which doubled their messages. A node that is not leaving now calls every 2 s. That command, and the stop of a metadata host, take up to 1.5 s longer.

## The crowd test with these changes

0.5.0 and 1c27d7c3 ran in turn on 32 quiet cores, three times each, with two bursts on each cluster. By then pulls were rounded up only in wide jobs.
**Small jobs still take 1.5 times as long,** where they took 1.8. The last commit is no later.

| seconds | 0.5.0 | new |
|---|---|---|
| the median small job | 0.32, 0.27; 0.99, 0.25; 0.32, 0.24 | 0.47, 0.37; 0.81, 0.41; 0.57, 0.38 |
| the slowest small job | 0.95, 0.87; 1.71, 0.66; 1.01, 0.55 | 1.54, 1.13; 1.96, 0.77; 1.15, 0.73 |
| the large job alone | 1.85; 1.86; 1.78 | 1.85; 1.91; 2.03 |
| the last commit | 8.96, 7.54; 7.56, 7.22; 7.11, 6.69 | 7.57, 6.86; 7.52, 6.82; 7.07, 6.88 |

A burst still makes 215,000 pulls against 140,000. Whether those cause the rest is not known.

## What is not shown yet

One comparison with 0.5.0 was spoilt: its time limit left the first cluster running, which filled the memory. The large job alone took 1.71 and 1.81 s, against 1.91 and 1.97 for 0.5.0,
after a first job of about 3 s each. The wide test ran later, and was [level with 0.5.0](where-the-time-goes.md#the-unsteady-fleets-on-quiet-cores). The simulated crowd shows little gain from the half places: 3.9 and 4.0 s in the median, against 4.0 and 4.3.
