# Passes over memory

## The problem

A job on four large workers took 4.7 CPU-seconds a GB, and the aim was 2.8. [The first attempt](cost-of-a-byte.md) had found that 32 busy
cores wait mostly for memory. So I counted each time that a byte crosses to or from main memory.

| step | passes before | now |
|---|---|---|
| read the page cache, and check the CRC | 1 | 1 |
| scatter into the run; an ordinary store first fetches its line | 2 | 1 |
| copy into a frame, and encrypt | 1 | 1 |
| the socket's buffer, which the kernel clears first | about 2 | about 2 |
| receive and decrypt | 2 | 2 |
| find the records' labels | up to 1 | about 0.3 |
| gather, digest and CRC | 1 | 1 |
| write the page cache, which the kernel clears first | 2 | 2, or on a disk about 1 |

## The result: 2.8 is missed

Timed runs are on a virtual machine of 32 AMD cores, with 6 GB of incompressible lines of about 300 bytes in `/dev/shm`:

    python3 -m bench.epoch.cluster --workers 4 --memory 4GB --copies 1 --stream --records 20000000 --content random --warmups 2 --runs 1

| three clusters each, in turn; the host took time from the first two of each | seconds | CPU-seconds a GB |
|---|---|---|
| 0.3.0's engine (1cf08e0) | 2.13, 1.94, 1.46 | 5.7, 5.1, 5.2 |
| f2f46b4, with unused switches for the trials below | 0.97, 0.93, 0.81 | 4.2, 4.0, 3.6 |

Most of that gain is older than this entry. On another such machine, f2080d2 took 3.9 to 4.4, and with the changes below 3.7 to 4.1.
A cluster's first two jobs cost more, which is why the figure was once 4.7.

**Of 3.8 CPU-seconds, 2.1 are the kernel's.** A bare program that only reads `/dev/shm`, sends three quarters through TCP and writes `/dev/shm`,
in 32 processes with one warm buffer each, took 0.70, 0.64 and 0.61. That leaves 0.85 of the aim for all else. Scattering, and gathering with the
digest and CRC, took 1.3 in a bare program too. The same job confined to 8 of the cores took 2.6, in one run.

## Each change

Switches turned one change off or on between the jobs of one cluster, three jobs each, and `eshuf verify` checked every epoch. The kernel's
time varied by 0.3 from job to job, so only user time can show a small gain.

| change | user CPU-seconds a GB saved | |
|---|---|---|
| each cell collects a cache line, which is stored past the cache | 0.13 | kept |
| a worker's own pieces are copied past the cache | 0.07 | kept |
| our own CRC on 256-bit vectors, and XXH3 on AVX2 (819b0f0) | 0.15 together | too little for leaving the libraries |
| frames are received into a warm buffer, and stored past the cache (8dcc42c) | none; the primitive had promised 0.3 | taken back |
| the thread that fell asleep last is woken first | none | kept |
| a receiver sleeps until its whole frame has come | none without a real link | kept, for links with small packets |
| it sleeps until 1 MiB has come; chunks of 96 or 128 KiB; half as many tasks; 48 waves | none | 48 waves seemed to save 0.3, and on a second machine lost as much |

In small programs, sorting a chunk's records by size to help the branch predictor saved about 10 ns a record, and was not built. Lines for
the cells need scratch memory, so a run with more than a cell for every eight records does without them. That is so in the largest jobs.

## Waves and text

Four workers of 256 MB with eight times that took 4.0 to 4.1 CPU-seconds a GB, and with text 1.8 to 1.9. The target's worker may spend 6.4.

| ns a record of 300 bytes, alone on a busy Xeon | find its place | scatter | sort | gather | note | merge the notes |
|---|---|---|---|---|---|---|
| before | 8 | 42 | 33 | 77 | 49 | 50 |
| now | 8 | 42 | 36 | 79 | 42 | 35 |

A note was stored in parts and loaded whole, which stalls. The merge now compares one word that holds both key and strand.

In a large cluster a worker has one order task, whose one thread sorted everything. By the table that is a third of the time at 10 Gbit/s
with text, so a part is now sorted on all of the task's threads. **No run has shown a gain.** With one task on each of four workers, which
are bound by memory, a job took 1.13 s against 1.03, within the noise.

On 20 real machines, text took 30.5 s before these changes, where the links allow 24.3, and the cores were 45% busy. Three stalls of all
links cost about 1.7 s, full links carried 36.5 of 39 MB/s, and the end took 1.9 s. In it the tables and weaves are written, which take
13 bytes for a stored record of about 135.

## Direct I/O

| on ext4 and a busy Xeon; two workers, 0.9 GB, two jobs each | the kernel's CPU-seconds a GB | seconds |
|---|---|---|
| warm blocks; segments through the page cache | 0.99 | 0.88 |
| segments written directly | 0.59 | 1.00 |
| and cold blocks | 0.64 | 1.27 |
| and those read directly | 0.39 | 1.21 |

Direct writes were slower where the disk binds, since it stands idle while the next part is sorted. So a task goes back to the page cache
once its pulls have had to wait. That was not timed. Direct reads never warm the cache, so they are only for a job whose blocks could not
stay in it. They should also keep the notes from being pushed out. A trial on the quiet machine's disk did not end in the minute that it had.

## Short records

| two workers of 128 MB, two jobs each | bytes written for each: two passes; waves | CPU-seconds a GB |
|---|---|---|
| 8 bytes | 3.1; 3.8 | 14.4, 17.1; 18.8, 19.9 |
| 39 bytes | 2.1; 1.5 | 4.9, 4.9; 4.9, 6.2 |

The bytes break even at about 13. Records from 24 bytes on now go in waves if a worker's share exceeds its memory.

## Reading woven segments

| CPU-seconds a GB, warm, records of 300 bytes; reads of | 2.4 kB | 77 kB | 256 KiB |
|---|---|---|---|
| plain | 1.1 | 0.2 | 0.16 |
| 8 strands | 4.6 | 0.44 | 0.35 |
| 55 strands | 6.6 | 0.92 | 0.46 |

Eight ranks of 256 records cost the workers 5.1 to 5.4 with woven text, and 4.4 to 5.0 with plain. A read makes a system call for each strand, and
copies each byte twice. Planning it without branches (c5c0ccc) saved under a tenth, and was taken back. **It stays dearer.**

## The event loop

`eshuf-bench-link` lets one loop send and receive as a worker does.

| pieces of | 64 kB | 300 kB | 4 MB |
|---|---|---|---|
| GB/s each way, one run on the 32 AMD cores | 1.3 | 4.2 | 11.8 |
| the loop's CPU-seconds a GB | 0.77 | 0.23 | 0.076 |

So the loop binds by pieces, at 50 to 70 µs each, and a link of 100 Gbit/s needs pieces of several MB. On the Xeon, under half of that time is in
receiving, sending and waking threads, and the rest is spread thin. The first column is with frames handed to threads from 32 KiB on. On the
Xeon that halved the loop's time and raised the total by half. Here the loop stayed full, so it was taken back. Smaller pieces need more loops.
