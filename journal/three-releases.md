# 0.6.0 beside 0.5.0 and 0.1.0, on one machine

## The problem

Most figures in the manual were of 0.5.0 or earlier, and the exchange has been rewritten since. These are the runs that replace them, all listed in the order in which they ran.
The machines were two AMD EPYC virtual machines of 32 quiet cores, with all files in memory. Today's scripts drove every program, and checked its output.

## The main job

The programs took turns: 0.1.0 (2729581b), 0.5.0 (2ee43fdf), and today's without and with [smaller pulls](slow-senders.md). The last is 4ea9e694 before a rebase, so it lacks the release's last fixes.
Each turn is `bench.epoch.cluster --content random --stream --runs 1`: a new cluster of 160 workers of 64 MB, 9.6 GB, and two jobs.

| | 0.1.0 | 0.5.0 | without smaller pulls | 0.6.0 |
|---|---|---|---|---|
| the load, s | 5.68, 5.90, 5.60 | 5.31, 5.50, 5.33 | 5.17, 5.53, 5.40 | 5.22, 5.13, 5.17 |
| **first job, s** | 3.40, 3.59, 3.21 | 2.84, 2.92, 2.82 | 2.82, 3.05, 2.85 | 2.80, 2.76, 2.74 |
| **second job, s** | 3.32, 3.09, 2.78 | 2.95, 2.88, 3.02 | 2.89, 3.15, 2.83 | 3.08, 2.87, 3.06 |
| reading the first, s | 1.64, 1.77, 1.54 | 1.94, 2.07, 1.87 | 2.00, 2.00, 2.13 | 2.04, 1.96, 1.83 |
| reading the second, s | 1.67, 1.78, 1.61 | 2.11, 2.03, 2.04 | 1.94, 2.01, 2.18 | 2.05, 2.10, 1.84 |
| CPU-seconds a GB, first | 10.5, 10.8, 9.66 | 10.1, 9.61, 9.69 | 10.3, 11.2, 10.9 | 10.6, 9.86, 10.1 |
| the same, second | 10.6, 10.6, 8.81 | 10.3, 9.76, 10.8 | 11.9, 11.7, 11.7 | 12.0, 10.7, 12.3 |
| the largest worker, MB | 55 to 57 | 47 to 48 | 48 to 50 | 48 to 50 |
| scratch files, GB | 9.8 | 9.9 | 0 | 0 |

**Where cores bind and disks cost nothing, the new exchange gains nothing.** It saves the scratch files, which lie in memory here. Its gains show [on separate machines](where-the-time-goes.md).
The second job's CPU time is about 15% higher than in 0.5.0, and that was not traced. The workers' counters are read 1.2 s after the commit, so they include some copying of spares.

## The crowd test and the wide test

There was time for two turns of the three that were planned. A crowd's cluster runs two bursts.

| seconds | 0.5.0 | without smaller pulls | 0.6.0 |
|---|---|---|---|
| crowd: the large job alone | 1.74; 1.70 | 1.98; 1.75 | 1.93; 2.02 |
| the last commit | 7.32, 6.82; 7.16, 6.79 | 8.52, 7.86; 7.23, 6.54 | 7.05, 6.78; 7.57, 7.40 |
| the median small job | 0.81, 0.32; 0.24, 0.23 | 1.41, 0.43; 0.57, 0.29 | 1.17, 0.37; 0.44, 0.49 |
| the slowest small job | 1.82, 0.63; 0.96, 0.67 | 1.97, 1.47; 1.88, 1.40 | 2.10, 0.87; 1.57, 1.07 |
| then all copies | 6.86, 3.91; 3.63, 4.30 | 4.93, 4.95; 3.93, 3.99 | 3.89, 4.44; 3.62, 4.04 |
| thousands of pulls | 139, 143; 140, 148 | 219, 229; 219, 222 | 213, 226; 216, 224 |
| wide: the first job | 8.91; 9.47 | 9.14 | 9.45; 8.60 |
| the next | 4.87; 5.55 | 4.94 | 5.03; 4.36 |
| the largest worker, MB | 44; 44 | 46 | 46; 52 |

**Small jobs still take about 1.5 times as long as in 0.5.0,** and the large job alone about 15% longer. Smaller pulls are not the cause. A burst makes half as many pulls again,
[as before](slower-than-050.md), and it is still not shown that those cost the time.

## The ways in and out

These ran on the second machine, with b7e10a92 before a rebase, and **not in turn with 0.5.0.** They are seconds of `bench.interfaces` for 6.1 GB.
Every median is within a tenth of [the earlier one](interfaces.md#in-turn-with-030).

| | incompressible | prose | Parquet |
|---|---|---|---|
| `cp` | 0.57, 0.25, 0.26 | 0.69, 0.27, 0.28 | 0.31, 0.15, 0.15 |
| `dataset add` | 2.23, 2.26, 2.28 | 4.20, 3.99, 3.97 | 3.52, 3.35, 3.50 |
| the job | 1.01, 1.05, 1.03 | 0.74, 0.73, 0.74 | 0.50, 0.50, 0.49 |
| then all its copies | 1.27, 1.17, 1.17 | 0.96, 0.65, 0.85 | 0.64, 0.54, 0.53 |
| `export` | 0.81, 0.86, 0.86 | 1.61, 1.50, 1.47 | 2.30, 2.35, 2.30 |
| `verify` | 0.53, 0.57, 0.56 | 1.67, 1.62, 1.60 | 1.32, 1.16, 1.26 |
| `cat` | 1.03, 1.01, 1.00 | 2.01, 1.87, 1.83 | 8.30, 7.74, 8.00 |
| downloads | 0.86, 0.85, 0.85 | 2.28, 1.91, 2.01 | |
| `shuffle` | 0.80, 0.78, 0.78 | 0.91, 0.83, 0.85 | 2.05, 2.04, 2.06 |
| Polars | | 2.96, 2.92, 3.05 | 2.30, 2.18, 2.27 |
| DuckDB | | 4.81, 4.56, 4.01 | 3.66, 3.50, 3.45 |
| `shuffle` with 2 GB | | 1.61, 1.54, 1.50 | 3.51, 3.21, 3.41 |
| DuckDB with 2 GB | | 10.3, 10.5, 10.3 | 15.5, 15.2, 15.0 |

## Reading

These are of the same machine and program. The last column is from [another machine](python-hand-overs.md).

| | runs | earlier |
|---|---|---|
| one Python process, GB/s | 0.457, 0.427, 0.419 | 0.68 to 0.78 |
| 8 ranks of 256: GB/s; the cluster's CPU-seconds a GB | 1.55, 1.79, 1.65; 6.86, 7.06, 7.26 | 7.2 to 7.7 |
| 512 ranks of 4, likewise | 0.40, 0.41, 0.41; 12.6, 12.4, 12.2 | 14.3 to 17.4 |
| thousands of records a second from a folder: JSON lines | 221, 264, 233 | 182 to 228 |
| Parquet | 10.9, 12.4, 11.0 | 17.4 to 18.2 |
| thousands of chats a second from a folder: batches; packed; the Trainer | 302, 296, 336; 49, 52, 65; 11.0, 10.9, 11.4 | |
| the same from a cluster | 34, 36, 35; 16.2, 16.4, 16.6; 7.9, 8.0, 7.6 | |
| millions of records a second under JAX: arrays; records; resumed | 1.14, 1.19, 0.79; 2.15, 2.27, 1.37; 2.09, 1.79, 1.51 | |

**Two figures are a third or more below the earlier ones, and no cause is established.**

- For one process I then ran 0.5.0 and a4d7aca4 in turn on a busy machine. They read 0.34, 0.42, 0.28, 0.26, 0.31 and 0.32 GB/s, against 0.24, 0.23, 0.27, 0.25, 0.27 and 0.30.
  The reader's CPU time was no higher, and the workers' was 4.6 to 4.9 s a GB against 4.2 to 4.6. So part of the gap is probably real, and is waiting.
- For Parquet I suspected the reading of single pages (af2e8521). But in turn on that busy machine, with 300,000 lines, today's reader was the quicker: 7.8, 6.6, 5.5 and 5.5 thousand records a second,
  against 0.5.0's 4.1, 4.2, 4.4, 4.4, 3.6 and 4.4. Its third turn ran out of time. So that gap may be the machine's.

During the last two benchmarks the host withheld 781 s of processor time, so the manual leaves them out.

| | |
|---|---|
| CPU-seconds of a load of JSON lines: no `--where`; one that keeps all; half | 5.50 (5.24 to 5.58); 5.50 (5.42 to 5.55); 3.17 (3.04 to 3.18) |
| of Parquet | 6.98 (5.12 to 8.59); 7.82 (5.57 to 8.07); 3.87 (3.40 to 4.74) |
| millions of tokens a second from a cluster; as one rank of 8 | 95, 87, 174; 69, 77, 160 |
| from a folder | 252, 271, 514; 76, 91, 110 |

16,384 ranks that resume have no figure. `bench.reading.start --replay` failed, because the package now makes other requests before it submits. It is repaired, and ran with 256 ranks.

## The coordinator at full size

These are single runs of `full_job --loaded --no-faults` at a4d7aca4, on a very busy machine. The earlier ones are of 0069f54a, and the first three of those had a quiet machine.

| job | virtual seconds | earlier | CPU-seconds | on the event loop | earlier CPU-seconds |
|---|---|---|---|---|---|
| 12 TB on 800 | 13.5 | 13.6 | 4.8 | 4.2 | 2.5 |
| 120 TB on 800 | 128 | 135 | 30 | 28 | 20 |
| 120 TB on 4,000 | 26 | 27 | 39 | 36 | 23 |
| 1 PB on 4,000 | 214 | 242 | 490 | 472 | 275 |

The jobs end nearer the links' limit, but cost the coordinator 1.5 to 1.9 times the CPU. I cannot say how much of that the busy machine caused.
