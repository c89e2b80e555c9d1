# Driving a job of full size

## The problem

`full_job --gb-each 150 --no-faults` (120 TB on 800 stand-ins) stalled the coordinator's loop for 6 s, against a lease of 4 s. The driver placed all blocks
in one go, kept every run until the end, and sent all workers the whole list again after each change. Each task had calls and a connection of its own.
The targets were a longest stall of 0.3 s, 15 CPU-seconds for 120 TB on 4,000 workers, 40 for 30 jobs of 12 TB, and 1 PB within 4 GB.

## Options

| option | why, or why not |
|---|---|
| workers derive their blocks from a plan | Each would need its part of the dataset's document, and every fault a new plan. The driver must also choose the order of waves after a loss. Not built. |
| one list of stretches of slots, with changes sent as differences | A lost tenth makes a stretch of each of its blocks, and the driver would still keep them all. Not built. |
| place and list a wave when it opens (chosen) | [We had rejected this](waves-again.md) as gigabytes of lists. That was wrong: told as steps from the run before, a wave's list takes about 90 bytes on 4,000 workers. It first took 8 kB, because sources were numbered by name and slots by id. |
| both ends send whenever they have news | Two senders with full buffers would wait for each other. |
| one question for all of a worker's tasks, which the driver can cut short with a poke (chosen) | It keeps strict turns, at the price of one more round trip when the driver has news first. |

## What each step gained

These are single runs of `full_job --loaded --no-faults --workers 4000 --gb-each 30`. All but the last were on a busy machine, where the same job of 12 TB cost
between 1.7 and 3.4 CPU-seconds, so trust the counts.

| | CPU-seconds | longest stall | calls about tasks | connections |
|---|---|---|---|---|
| blocks placed in steps | 45 | 1.18 | 697,000 | 28,000 |
| each wave placed when it opens | 56 | 0.77 | 688,000 | 28,000 |
| the commit's rule counts sets of holders | 37 | 0.67 | 688,000 | 28,000 |
| one call for each worker, and cheaper descriptions of blocks | 27 | 0.98 | 349,000 | 15,000 |
| the epoch put together off the loop, on 32 quiet cores | 23 | 0.16 | 347,000 | |

| at that last step | links allow | seconds | CPU-seconds | longest stall | heap |
|---|---|---|---|---|---|
| 12 TB on 800 | 12.5 | 13.6 | 2.5 | 0.03 | 70 MB |
| 120 TB on 800 | 125 | 135 | 20 | 0.04 | 345 MB |
| 120 TB on 4,000 | 25 | 27 | 23 | 0.16 | 392 MB |
| 1 PB on 4,000, on the busy machine | 208 | 242 | 275 | 0.23 | 2.8 GB |

Seconds are virtual and leave out the coordinator's own time, so on 4,000 workers its one thread would about set the pace.
Beside a job that loses one of 4,000 workers, choosing places for copies stalled the loop for 0.6 s, until that was paced too.

**Both targets for processor time are missed.** On the busy machine, `--crowd 30` cost 137 CPU-seconds and 10.1 million messages at the third step.
In the end, when it was busier, that cost 112 and 3.8 million, a quarter of it in the allocator. The profile is now flat. Heartbeats take 0.02 CPU-seconds a second on 800
workers and 0.09 on 4,000, which is 8 of the 40 and 2.5 of the 15. At 1 PB, describing blocks took 12%, and the allocator 14%, on a heap that it shares with the stand-ins.
The simulator's timers and sockets took about 14%, and most of the rest is the calls themselves. A worker must answer every 0.4 s, or it seems silent,
so the calls cannot get much fewer until jobs notice silence by heartbeats alone.

## Where the time goes in 0.4.0

These are profiles of c431aea9 on a busy machine. They count only the coordinator's turns during the jobs, and each sample in the first row that fits it.

| percent | 120 TB on 4,000 workers: 22 CPU-seconds | 8 jobs of 12 TB: 2.7 CPU-seconds each |
|---|---|---|
| the allocator | 28 | 30 |
| the simulator's timers and sockets | 5 | 3 |
| listing and describing blocks | 20 | 13 |
| handling heartbeats | 6 | 4 |
| the cipher | 4 | 4 |
| the ends of shards, and the commit | 3 | 10 |
| judging lateness | 4 | 3 |
| placing runs, turning waves and taking results | 11 | 14 |
| admission | 0 | 3 |
| calls | 14 | 13 |

The targets need a third and a half less, and no row is that large. Merging freed chunks is 12 of the allocator's points, on a heap that the stand-ins share.
Without glibc's fast bins, three jobs took 7.0 CPU-seconds in place of 8.1, and with a larger thread cache too 6.5, in single runs. One job alone gained nothing from
the first. Neither was adopted, since a real coordinator has its heap to itself and they were not measured there.

## Placing

A home is charged the same part of its blocks for each wave. With the old rule, all homes that had too many blocks would have given them away in the first
waves at once. With one of twelve workers late, no other gets over 1.15 times its share, where its two partners had 1.5. On the simulated deep bed that gained
little: a killed machine cost 78 to 87 s, against 79 to 90.

## What went wrong

- **A slow reader got its runs back too soon,** since nothing moved them for an eighth of a lap any more. A job of 20 s took 29.6 s. A worker that owes
  two stripes more than the others now gets none of the next wave. With a margin of one stripe, sound workers lost blocks too, and there were 16% more runs.
- **Gathering news only on workers with waves in hand** left out the quick ones, which never have any. Going by the number of ready waves saved a tenth of the calls at 12 TB.
- **Closing a wave forgot its blocks' failures,** so a job on a file with a bad sector never failed. CI found that on 32 cores, where that job goes in waves.

## One engine

A job of one wave now uses the same table of runs, lists and calls. What still differs is policy: its order tasks are many and short, and wait for seats.
That is what lets jobs share the workers in a crowd, so it stays.

A task that must give up its memory now stores what it has and goes on later. Going on with less memory was not built. No simulated seed reaches this, so
it was checked by making every task let go after a few pulls: 200 seeds passed, with 1,995 such pauses. Real processes reached it in 3 of 24 jobs with random faults, and all gave the right bytes.

## What it costs elsewhere

Each commit had one fresh cluster for each test, in turn, on 32 quiet cores. The later one also has other changes to the engine.

| seconds | f2080d2 | 6669a9e |
|---|---|---|
| wide test, first job; next jobs | 21.1; 5.0, 5.1 | 11.0; 4.5, 4.8 |
| on 12 cores | 23.4; 13.8 | 22.0; 16.8 |
| its extra pulls | 2.6%; 0 | 0; 0 |
| crowd test | 9.6, 7.6 | 9.0, 10.2 |
| its large job alone | 2.1, 2.2, 2.1 | 2.7, 4.1, 2.7 |

Both times that a wide job was the first on a fresh machine, it was slow: 21.1 s here, and 69 s on 12 cores at 0069f54, whose next job took 12.6.
The crowd's large job is slower. News was gathered as for 800 workers, although only 32 of them get tasks there. It now goes by those:

| seconds, three clusters each, in turn | f2080d2 | c431aea9's code |
|---|---|---|
| crowd test | 9.7, 7.5, 7.6 | 7.2, 7.1, 7.8 |
| its large job alone | 2.0 to 2.1 | 1.7 to 1.8 |

That is 1.22 to 1.27 times the ideal. No small job took over 1.23 s, and the largest worker used 47.6 MB.
