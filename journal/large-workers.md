# One worker on a large machine

## The problem

A machine with 32 cores and a link of 100 Gbit/s should move 8 GB/s, at 2.8 CPU-seconds a GB. With the pieces of a 12 TB job on 100 such workers,
0.5.0 moved 3.1 GB/s, and its event loop was 86% busy. It now moves about 4.5 GB/s for 3.8 CPU-seconds a GB, so **both aims are still missed.**

A worker of 32 GB makes runs of about 370 MB in that job, so each holds 3.7 MB for each worker. Ten order tasks cut that into pieces of 0.37 MB.

## How one worker stands for one of a hundred

Switches let a lone worker pull from itself through sockets. Its blocks have 4 MB, and each becomes a run of its own, which is pulled by itself.
So pulls have the real size and number. There are eight times too many blocks, which burdens the loop, and far too few cells, which flatters the
scattering. Records are incompressible lines of 300 bytes, and all files are in `/dev/shm`. The switches are a patch in the commit
"Keep the switches that make one worker stand for one of a hundred".

The quiet machine has 32 virtual cores of an AMD EPYC. Variants took turns in one cluster, after a job for warming up, and `eshuf verify` passed on an epoch made with the three changes below.

## Fewer tasks

| order tasks | pieces, MB | GB/s of 12 GB on the quiet machine | its loop is busy | the loop's CPU-seconds a GB on 4 busy cores |
|---|---|---|---|---|
| 10, as before | 0.4 | 2.8, 3.0 | 78% | 0.42, 0.39, 0.45 |
| 4 | 1 | 4.2, 4.3 | 70% | |
| **2** | 2 | 4.0, 4.5, 4.6 | 60% | 0.20, 0.20, 0.23 |

A pull costs the loop about 100 µs, spread thin over small messages, `malloc` and waking threads. So a worker gets more than two tasks only while
its pieces keep 64 KiB for each core. Workers of up to five cores had at most two already. A single task would leave the pulls without room while it stores a part.

## Three changes to wake-ups

| with two tasks, on the quiet machine | GB/s of 12 GB | the loop is busy |
|---|---|---|
| none | 4.0, 4.5, 4.6 | 60% |
| the loop wakes one thread at a time, and that wakes the next | 4.4, 4.7, 4.8 | 52% |
| a thread rings the loop's bell only while the loop sleeps | 4.4, 4.5, 4.7 | 61% |
| a receiver sleeps until 2 MiB have come | 4.3, 4.5, 4.6 | 61% |
| all three | 4.5, 4.5, 4.6 | 51% |

The first takes an eighth off the loop, but no job was quicker beyond the noise. With the first two, 32 small workers shuffled 4.6, 5.5 and 6.1 GB/s together, and without them 3.7, 5.8 and 6.0.
All three are in the history with their tests, and stay taken back.

| other settings, two jobs each | GB/s |
|---|---|
| twice the window | 4.5, 4.7 |
| 128 segments, so that each task writes on all cores | 4.7, 4.9 |
| parts of a quarter the size | 4.9, 5.1 |
| runs of a quarter the size | 4.9, 5.0 |
| the [wider CRC and XXH3](passes-over-memory.md) | 4.7, 4.9 |
| all of these, and the three changes | 4.3, 4.4 |

Smaller runs shorten the start, which hardly counts in a job of real length, and smaller parts leave readers more strands to merge. None was kept.

## What went wrong in measuring

- With its switch off, one experiment rang the loop's bell before it set the flag that the loop then read. That lost wake-ups, and made two changes seem to double the speed
  of 32 small workers. A test now posts to a loop that has no alarm to save it. No figure here is from those runs.
- At first each run of 4 MB was handed over by itself, which woke all held pulls 92 times too often. No figure here is from those either.
- Workers delete an epoch a few seconds after `rm`, so the deletion fell into the next job. That burdens all jobs of 12 GB above alike, so their CPU-seconds are left out.
  `bench.epoch.large_workers` had the same fault, and now waits.

## What binds

One more job of 12 GB ran under `perf`, with no deletion beside it: 4.7 GB/s for 3.8 CPU-seconds a GB, of which the kernel had 2.0. The loop was 62% busy.

| samples | share |
|---|---|
| our code and the libraries: CRCs 8, XXH3 5, `memmove` 5 | 43% |
| `pwrite` into tmpfs, of which the copy is only 4 | 23% |
| `sendmsg` and `recvfrom` on loopback | 20% |
| `unlinkat` of the epoch before, just ahead of the job | 5% |
| `pread` | 4% |
| `futex` | 2% |

Across those rows, 18% fell where the kernel releases a lock, mostly for allocating, listing and freeing pages. The profile is driven by a timer, so that includes all work under the lock, and need not be contention.

- **The cost of a byte misses its aim** by about what tmpfs or the sockets take: each is 0.8 to 0.9 CPU-seconds a GB. Disks with direct I/O allocate no such pages, and were not measured.
- **The speed misses its aim** first because 8 GB/s at that cost needs 30 of the 32 cores. Only about 21 are busy, while the pulls swing between 3 and 8 GB/s in turn with the storing of parts.
  A job of 2.6 s also spends 0.4 s on its first runs.
- **The loop does not bind with pieces of 2 MB,** since taking an eighth off it gained no speed. It reaches 80% while pulls run at 8 GB/s, so it would bind next. Further loops for transfers were not built.
  A channel's frame packer belongs to one loop, and the request, the answer and the acknowledgement of each pull would stay on the deciding one.
