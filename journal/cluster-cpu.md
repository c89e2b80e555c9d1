# Where a local cluster's processor time goes

Up to the comparison with Spark, runs are on 32-core virtual machines (AMD EPYC), with the folders
in `/dev/shm`. Two were used: a *shared* one that was busy with builds and tests, and a *fresh* one
that ran nothing else but proved about half as fast. Compare figures only within one machine.

## The first profile

160 workers of 64 MB, one copy, 9.6 GB, `perf record -a -g` over one warm epoch: 60 CPU-seconds.

| | CPU-seconds |
|---|---|
| `pwrite` of runs and segments, of which 0.6 is the copy | 16.2 |
| other kernel work on pool threads, nearly all of it closing run files | 10.8 |
| `pread` of runs and blocks | 8.2 |
| `sendmsg` and `recv` | 8.0 |
| partitioning, sorting, hashing | 7.3 |
| the event loop's own code, of which 0.7 is CRC | 6.5 |

The guess had been copies, the second CRC and system calls. But 15 seconds lay under the kernel's
lock on its lists of pages: taken to add each new page, again when it is first read, and again to
free it. So `sendfile` (at most the 0.9 s copy in `pread` and a part of `sendmsg`) and dropping the
second CRC (about 0.3 s) were not built.

## Writing over the last job's runs

A worker now keeps a finished job's run files for 30 s, and the next job writes over them (0737cfa).

| 160 workers, 9.6 GB, three warm epochs | baseline (17fe2a2) | after (91ace1c) |
|---|---|---|
| fresh machine: seconds | 4.06 to 4.69 | 2.95 to 2.99 |
| fresh machine: CPU-seconds | 112 to 118 | 84 to 92 |
| shared machine: seconds | 1.89 to 1.93 | 1.60 to 1.81 |
| shared machine: CPU-seconds | 45 to 49 | 30 to 33 |

The fresh machine's runs are `bench/cluster.py --copies 1`, with every output checked. The shared
machine's came from a throwaway script that did not read the output back, and their "baseline" is
6586511. Both columns differ by other changes too.

The gain needs jobs that follow each other: a cluster's first epoch still took 65 CPU-seconds on the
shared machine and 111 on the fresh one. Files are kept only in a folder that is in memory and at
least half empty. On a real disk the kernel would write the dead bytes out; that was argued, not
measured. Reusing removed segments in the same way was set aside, as a reader may have one open.

## 1,000 workers: the price of a pull

| fresh machine, 14.4 MB a worker | seconds | CPU-seconds a GB |
|---|---|---|
| `--workers 160 --records 7680000` | 0.78 to 0.82 | 8.9 to 9.4 |
| `--workers 1000 --records 48000000 --stream` | 7.3 to 7.6 | 15.2 to 16.1 |

That is 1.7 times, against a target of 1.5. The first epoch, which opens a million connections, took
14.2 s. The largest worker had 41 MB, with its work pool not full.

Each pair of workers makes at least one pull, here of 15 kB, and the extra is about 95 µs a pull.
A profile at 6586511 (7.2 GB, on the shared machine while it was short of memory) was flat: 45 µs in
our own code, spread over dozens of functions, which suggests cold caches. The largest items were
the kernel's search for the socket (4 µs), `epoll_ctl` (4) and the tree of idle connections (4).
None was tuned. Relaying over a grid would cut the number of pulls, and was not built.

## One large worker

On machines of four cores, one worker of 512 MB took 3.7 to 4.5 s where eight of 64 MB took 2.7 s,
and its one loop thread read, checked and sent every byte. Frames of 64 KiB or more now go to other
threads when a worker has more than one core (7b9cfad).

No gain was shown then. Two workers of 4 GB, two copies and 2.4 GB took 2.3 to 2.6 s before and
1.1 to 2.4 s after; repeated under heavier load, 2.7 to 4.8 s before and 2.9 to 5.5 s after, with a
tenth more processor time. Thirty-two small workers took 0.75 to 0.89 s under that load. On the
fresh machine four workers of 4 GB took 6.2 to 6.3 s for 9.6 GB and two copies, and kept 19 of the
32 cores busy; the baseline's run was cut off by a time limit. The next suspect is the copy of a
segment, which receives a frame and then writes it, never both at once.

## Other shapes of data

Fresh machine, `--workers 32 --copies 1`, medians of three, against 1.9 GB of 300-byte records in
0.59 s. Nothing was changed for these.

| | seconds | time a byte |
|---|---|---|
| 8.2 GB, four times the workers' memory | 2.28 | 0.9 |
| `--sizes heavy` | 0.65 | 1.1 |
| `--uneven` | 0.61 | 1.0 |
| `--sizes tiny`, 0.96 GB | 1.32 | 4.5 |

## Against Spark on eight machines

The rest of this entry is on 8 machines of 4 cores, with 7.68 GB of text and one copy. The target is
three times Spark's speed, and eight workers of 64 MB a machine had reached 1.8. Three sets of
machines were used, A, B and C. B and C were about half again as slow as A, so compare only within a
set. Settings were switched by throwaway code, and those runs' outputs were checked only by the
commit's digest.

A profile showed that the cores of the slowest machine bind, and that the tunnel is only a part of
their work. So the aim became fewer CPU-seconds. The first suspect, the disk, wrote about 2 GB/s.

### A cheaper compression

| on the benchmark's text, frames of 256 kB | share left | CPU-seconds a GB, both ways |
|---|---|---|
| zstd level 1 | 0.32 | 3.6 |
| zstd level -3 | 0.44 | 3.2 |
| LZ4 | 0.52 | 2.4 |
| zstd that seeks no repeats, and only Huffman-codes the bytes | 0.53 | 1.2 |

I had expected LZ4 to win. On 12 MB of real prose and source code it does leave less (0.39 against
0.57), for 2.4 CPU-seconds against 1.6. The packer now has three steps (`0c08b14`): raw when the
machine has under 2% idle, Huffman only up to 30%, and level 1 above. On A, four workers a machine
took 1.9 to 2.2 s with Huffman only, and 2.3 to 2.4 s at level 1. The new steps were not timed on
capped links, nor on a network that costs the cores little.

### Runs in memory, and segments out of the page cache

A worker above 512 MiB gives half of the excess to a pool for runs. Nobody waits for that pool, so a
job that fills it only sends other jobs' runs to disk.

The first form wrote a run into memory as into a file (`d4a3ac0`). On A it gained nothing: 1.9 to
2.2 s with it, and 1.9 to 2.0 s without. Those jobs followed each other at once, so the page cache
probably reused the pages just freed. The second form keeps the blocks and an index, and a pull
gathers records straight into its frame (`9fe22e3`). That saves two copies and two checksums.

| C, one worker of 5 GB a machine | seconds | CPU-seconds a machine |
|---|---|---|
| as built, with a rest of 2.5 s before each job | 2.96, 3.11, 3.03 | 8.7 |
| runs on disk | 4.14, 4.05, 3.87 | 12.1 |
| segments left in the page cache (before `59fd05d`) | 3.40, 3.55, 3.51 | 10.5 |
| as built, without the rest | 2.95, 2.90, 2.93 | 8.5 |
| frames not compressed | 3.83, 3.65, 3.74 | 8.6 |
| tasks of 24 MB, eight at once, and receiving on the loop's thread (not kept) | 2.89, 2.82, 2.72 | 8.7 |
| four workers of 1.25 GB | 2.83, 2.75, 2.83 | 8.7 |

Writing segments with `O_DIRECT` was as fast on A as evicting them (2.15 to 2.25 s against 2.18 to
2.28, with other settings changed too), and needs aligned buffers. It was not committed.

### The large worker again

It handed each frame to another thread three times: to read, to pack and to send. Now it does so
once (`f14847f`). On a busy local machine a trial of that took 0.69 to 0.83 s where the old form took
0.75 to 0.85; the two were not compared on real machines. The price is that a frame is read from
disk while it holds a packer's lane. A worker under 128 MiB has one lane, on its loop's thread, so
with several cores and a cold cache its reads no longer overlap.

A lower priority for the pool's threads, a shorter time slice for the loop, a window of 64 MB and
larger partition tasks each changed less than the noise.

With 3.84 GB of incompressible records in two copies on C, one worker of 8 GB a machine now takes
3.42, 3.55 and 3.70 s, and eight of 64 MB take 3.91, 3.99 and 3.88 s. The large one was the slower.

### The result

`bench/peers/many_machines.py` on B, with every output checked, gave medians of 2.73 s for eshuf,
6.94 s for Spark and 18.0 s for Ray Data. That is 2.5 times Spark, so the target is missed. The
cores are about three quarters busy; on A, a third of their work was compression and a fifth the
tunnel. Records that were compressed once, at loading, would avoid the first, and that is the design
to try next. Not built either: overlapping partitioning with the exchange, since in a local trace it
was under a tenth of the job; and passing a worker's own pieces around the socket.
