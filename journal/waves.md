# One pass, in waves

**Superseded** by [waves-again](waves-again.md).

This entry tells how waves were first built. They were taken out before 0.3.0, and [built again](waves-again.md) after it.

## The problem

An epoch took 1.7 times as long as the *floor*, a bare program that reads, sends and syncs the same bytes at once. No shard is
final before the last block is read. So the disks first read and then wrote, and whatever did not fit in memory went to disk and
back as runs: 1.3 to 2.0 bytes read and 1.5 to 2.0 written for each one stored. [Streaming](streaming.md) had hidden only a part
of that.

All figures are from the tenth-scale bed unless they say otherwise: 8 machines of 4 cores, each with one worker of 2,560 MB, 2.4 GB
of incompressible lines, a link of 1 Gbit/s and a disk of 150 MiB/s. Several such beds were used, whose processors differ. The floor
took 18.4 to 20.2 s on them. In "quick" runs the shards were not read back, but all builds had to give the same manifest.

## The roofline

| for each machine | bytes | seconds at the cap |
|---|---|---|
| the link: seven eighths of the records, their labels and the packets' headers | 2.20 GB | 17.9 |
| reading the disk | 2.45 GB | 15.6 |
| writing it, with the segments' tables | 2.49 GB | 15.9 |

The link binds, and the disk is only 12% faster. So the disk cannot catch up with anything that it has missed, and whatever lies in
memory when the link falls silent is paid for in full. That explains most of the tuning below.

## The two designs

**Waves** (965d0cd). The input goes by in waves that fit in memory. Each order task sorts what it has whenever its memory is full,
and appends that part to its segments at once. **The rival** (103380c) leaves segments as they are, and lets one large job scan
while another writes. It is 14 lines and needs no new format. Waves are 1,900.

| seconds for each job | 0.2.0 | the rival | waves, untuned |
|---|---|---|---|
| one job | 34.3, 34.3, 33.5 | the same, by design | 23.2 |
| six teams at once, one run | 33.2 | 37.3 | 23.0 |
| bytes written for each stored byte, six teams | 1.82 | 1.79 | 1.06 |

The rival lost even to no change. Two jobs share the memory for runs, so each writes more of them, and the disk's writes were the
limit already.

### Who merges the parts

The plan was that readers merge. That would have changed the epoch's document, `cat`, HTTP, Python, spares, rebuilds and export.
Instead the holder merges. A *woven* blob is a private layout of one file, which reads as the same bytes with the same CRC as a
segment that was written whole. Nothing outside `store/` knows of it, and a spare is an ordinary blob. The task never reads a record
again: it keeps a note of 16 to 25 bytes with each record's number, size and CRC, and sorts only those. The segment's CRC is
combined from the records'.

### Faults: the waves come round

A lost receiver needs its share of the waves that have passed. The plan was a rebuild's filtered scan for those, which is a second
mechanism in the middle of a job. Instead the waves form a circle, and one is open whenever some task lacks it. A second attempt
joins where the others are, and gets the rest in the next lap. A first attempt, a recovery and a new driver are the same code. The
price is that a machine lost at the very end costs almost a whole lap.

## Tuning, each change by itself

The first quick runs varied the order tasks on a worker and the pulls that they have in flight together.

| tasks; pulls | seconds | | tasks; pulls | seconds |
|---|---|---|---|---|
| 2; 8 | 22.9 | | 4; 20 | 20.9 |
| 2; 16 | 22.6 | | 4; 32 | 21.1, 21.6 |
| 4; 8, several from one source | 25.4 | | 8; 16 | 22.1 to 22.8 |
| 4; 12 | 22.6 to 23.4 | | **8; 32** | 20.8 to 21.1 |
| 4; 16 | 21.4 | | 8; 64 | 20.6 |

Pieces of 2 MB took 23.4 s. One wave without streaming took 45.2 s, which is what the cases outside waves would cost if they were
as large. Those runs had all of the machine's memory as cache. With 1 GB of cache, as in all later runs, the choice took 21.5 to
22.6 s. Counters for each half second then showed two losses. The links carried little in the first two seconds, while five
partition tasks shared each disk and ended together. And the disks wrote for 1.5 to 2 s after the links were done.

| three quick runs each, floor 19.1 | seconds |
|---|---|
| before | 21.5 (one run) |
| two partition tasks at a time; one | 22.1, 21.6, 22.3; 22.1, 22.6, 21.5 |
| two, and 56 pulls | 21.9, 22.0, 21.9 |
| parts shrink to a quarter of what is left, down to an eighth of their size | 21.2, 22.0, 21.2 |
| to a sixth, down to a quarter | 21.2, 21.9, 20.9 |
| **two at a time, and a quarter down to an eighth** | 21.1, 20.6, 20.5 |
| two at a time, and a sixth down to a twelfth | 20.7, 20.3, 20.3 |

Neither change gains by itself. I had dropped the first as a wrong guess before I tried both. My reading is that an earlier start
only lengthens the disk's queue at the end, and that small parts need runs that come steadily. The last row would make 27 parts in
place of 20, which every reader pays for, to gain 1%.

Workers of 640 MB still took 1.3 times the floor. I expected too few bytes in flight.

| workers of 640 MB, two quick runs each | seconds |
|---|---|
| before | 25.5, 26.1 |
| 56 pulls | 29.5, 29.7 |
| four tasks, 28 pulls | 26.9, 27.5 |
| reports and reviews every 100 ms, as before | 25.6, 25.8 |
| **every 20 ms** (efdd7df) | 23.3, 22.9 |

More pulls made it worse, which pointed to delay and not to volume. Their open waves last 0.85 s. News that a wave was done took
four polls of 100 ms to go round, and a starved task heard of new runs only after 400 ms. On workers of 2,560 MB the faster tick
gives 21.4 and 21.1 against 22.0 and 21.0, which is nothing. It slows to 100 ms at 400 tasks, where the driver's messages matter.

## Slow machines

A window ties all machines to the slowest, where the old engine handed out tasks as workers became free. Four rules were needed.

- **A slow receiver is left behind.** My first rule asked whether a task's last status was idle, and missed a slow disk in the
  simulator: 41 s against 6.5. Workers now report their idle time, which gives 9 to 13 s.
- **A slow reader is spared.** With cores ten times slower from the start, a job took 48 s, and 70 s in another run, where 0.2.0
  took 38. The machine delivered a run every half second, so it was never late. In the simulator: 19.0 s, and now 10.7.
- **It does not make up for what it missed.** The counters of the 70 s run showed the slow machine reading while all other disks
  stood idle. After a verdict its total was the lowest, so the rule that evens out totals gave it every block that it held. These
  two were not measured apart.
- **The verdict on a receiver is a forecast.** With both, real machines still took 50, 51 and 51 s. The slow machine received at
  half the others' pace, and was never left behind. A log of the rule's inputs showed why: it compared with the others' *busiest*
  task, which was busy 80% of the time where the mean was 54%, and its patience grew as fast as its evidence. Now a worker is left
  behind if what remains would take it one and a half times a whole lap of the others. That gave 30.1 and 27.4 s. Judging each task
  alone cost 24 s in place of 13 with a slow link in the simulator, since a worker's last tasks got just fast enough to be waited for.

I first made an overtaken reader *late*. That began second attempts at its order tasks when four healthy jobs shared the disks,
which an existing test caught. Sparing it touches only runs.

## Reading

Reading text back first took 17.7 s against 13.8. Each frame fetched a few pages of every part, one after another: 42,000 reads of
12 kB for a GB. Announcing a whole request to the disk (267fddf) and larger steps for compressed records (b39614d) brought `cat` level.

A single record, read by Python from a cold disk, costs 52 to 54 ms in 0.2.0 and 59 to 62 ms woven. I blamed the kernel's
read-ahead, and then the length of the client's list of segments. Turning off the one gave 59 ms, shortening the other gave nothing
on one machine, and neither is kept. A worker spends 3 ms of CPU on such a read, so the rest is waiting. A woven file needs about
four more reads of the disk, one after another, which is the likely difference.

## What else went wrong

- I took the dips in the links' traffic for tasks that waited on the disk. Storing a part took 0.05 to 0.1 s.
- The woven file's mark was first `ESB3`, one bit from the plain `ESB2`. A test that flips every bit found that.
- In a second lap, runs were cut up among all holders: 3,502 tasks in the simulator where 1,623 do.
- The independent check found that a smaller worker which joined in mid-job pulled its whole share and then failed the job. It also
  found that the CRCs of all open segments' pages lie on the heap, outside the pools: 472 MB of 480 at 54 times the memory. A job
  whose CRCs would not fit is now a single wave. Keeping them with the notes would only move the limit, since the list of notes
  grows with parts times segments.

## The real size

`full_job` runs 12 TB on 800 stand-in workers through one real coordinator. The job has 60,267 partition tasks and takes 14.5
virtual seconds, where the links allow 12.5. It costs the coordinator 12.2 CPU-seconds and 1.0 GB of messages, which virtual time
does not charge. So one coordinator's thread is about as tight a limit as the links. With a worker killed it is 23.7 s, 25.7
CPU-seconds and 220 MB of heap.

## What stays as it was

Workers of 64 MB have no room for several waves, and their pulls are already as small as is worth while. They keep one wave, with
its runs on disk, so that accounting stays too. So do records of under 64 bytes: 8-byte lines took 17.6 s in both engines, though
2.24 bytes were written for each in place of 1.87, since less memory is left for runs. Streaming is gone.

## Results

At b7747a2, on five beds at once, with every output read back. 0.2.0 ran in turn on the same machines.

| | the floor | 0.2.0 | waves | against the floor | aim |
|---|---|---|---|---|---|
| incompressible | 19.1, 18.4 | 33.8, 34.1, 34.4 | 21.9, 20.8, 22.2 | 1.11 to 1.18 | 1.15 |
| text, stored at 0.45 | 8.8, 8.8 | 15.7, 16.0, 15.3 | 12.3, 13.2, 12.3 | 1.40 to 1.50 | 1.15 |
| workers of 640 MB | 19.0 | 38.5 (once, on another bed) | 23.0, 22.4, 23.4 | 1.18 to 1.23 | 1.2 |
| ten times their memory | 50.7, scaled from 19.0; 56.0 on another bed | | 59.7, 58.9 | 1.16 to 1.18 | 1.2 |
| six teams, for each job | 19.0 | 33.2 (once, on another bed) | 21.4, 20.8, 22.6 | 1.10 to 1.19 | 1.1 |

The last three rows have one copy, since the disks hold no more. Before the faster tick, ten times the memory took 68.3 s.

- Each of those single jobs was the first after a start, and touched its memory for the first time. Three quick jobs in a row on
  the same text took 11.9, 10.7 and 10.3 s. That bed's floor needed 15 CPU-seconds a GB. On a bed with quicker processors, first
  jobs took 10.3, 10.7 and 10.8 s. The start and the tail cost 1.5 s at any size, which is 17% of this floor.
- A job costs 16.3 to 16.8 CPU-seconds a GB where the floor costs 10.7 to 11.6, and the aim was 14. In a profile, the tunnels had
  6.7 and eshuf 9.7, of which 86% was in the kernel and spread over sockets and the page cache. Direct I/O might save two copies, and
  was not tried.
- With six teams, the disks had room for two or three jobs, so each pair waited about 2 s for the removal of the last. A worker was
  also left behind three times without a fault.
- Spark took 6.2 to 7.2 s on 8 machines without caps, and eshuf 2.0, 2.0 and 2.1 (at bada228). That is 3.1 times, not 5, but the floor
  took 2.3 s there, since it reads its input cold.
- The 800-worker bed has no waves. One job took 3.5 to 3.7 s, and the floor 2.6 s for seven eighths of the bytes, so 1.2 times.

| one machine; before the job, after a third, after two thirds | 0.2.0, on other beds | waves |
|---|---|---|
| killed | 38.7, 41.3, 39.2 | 25.2, 29.3, 32.3 |
| paused | about 41 | 40.6, 32.3, 33.8; on another bed 26.7, 31.8, 38.6 |
| cores ten times slower | 37.9, 37.3, 36.9 | **48.1, 48.0**, 33.9 |
| link at 100 Mbit/s from before, two jobs, same bed (at 4b1c0a6) | 46.9, 72.5 | 30.1, 27.7 |
| disk at 15 MiB/s from before, the same | 45.6, 64.0 | 39.2, 32.3 |

**Slow cores are a loss to 0.2.0.** The forecast had worked with a warm cache. Here, with a cold one, the log shows that the worker
was never left behind. My guess is that the others wait for their pulls from it, which counts as busy. I tried counting a wait for
one last worker as idle. It did no harm in nine healthy jobs, but the one trial with slow cores missed its moment, so the change is
not in. The paused job of 40.6 s was not traced.

*The commits 965d0cd, 103380c, efdd7df, 267fddf, b39614d, b7747a2, bada228 and 4b1c0a6 are not in the history. They were joined into
1b4e970, which has the code that was kept.*
