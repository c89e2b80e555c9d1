# One machine

`eshuf shuffle` runs the cluster's two kernels on threads. The questions were how to number records
without reading the input twice, what to keep between the passes, and how to hold 32 threads to one
memory limit when any record may take an eighth of it.

Unless noted: 9.6 GB, 32 million log-normal lines in 64 files, everything in `/dev/shm`, the whole
command, a fresh seed, and the output checked record by record. Each table comes from one otherwise
idle virtual machine with 32 vCPUs. Those whose model was noted were AMD EPYC family 25. Machines of
that kind differed by up to a third, so compare only within a table.

## Numbering while reading

A key needs the record's number, and so the count of everything before it. Plain files are cut into
units of a megabyte or two that threads take in order. A thread publishes its unit's count, learns
its first number from those before it, and partitions. Compressed files, pipes and formats that
cannot be split are loaded first and partitioned afterwards. Both ways are in the code, so plain
input could be sent down either. Each row below is a one-line change to 17fe2a2; seconds, lowest to
highest of 6 runs (ample) or 3.

| | ample | 2 GB | ample, beside 16 spinning processes |
|---|---|---|---|
| partition while reading (kept) | 1.36 to 1.51 | 2.11 to 2.18 | 1.84 to 1.88 |
| load, then partition | 1.51 to 1.73 | 2.97 to 3.08 | 1.94 to 1.99 |
| wait for a lagging thread instead of reading on | 1.36 to 1.47 | 2.07 to 2.25 | 1.98 to 2.02 |
| no huge pages | 1.63 to 1.88 | | |
| scratch and memory freed by one thread | 1.45 to 1.50 | 3.28 to 3.45 | |

Pieces of 1, 4 or 16 KiB, and batches or chunks of 64 or 256 KiB, all fell within 1.36 to 1.51. The
surprise was the last row: closing 10 GB of scratch files on one thread added 1.2 s.

Cells must be chosen before the records are counted, so their mean size is guessed, and the pass is
repeated if the guess was too high. The first guess, 16 bytes, left 8-byte records right at the
edge; it is now 12.

## References instead of copies

The first version copied records into runs even when those stayed in memory. On the development
machine (family 26) that took 0.80 to 0.94 s in good runs, the top of the profile was the kernel's
lock on its page lists, and I took the work for done. On family 25 it took 1.58 to 1.76 s, 3.6 times
a plain copy, 16 threads were nearly as fast as 32, and `memmove` was 26% of the profile: a thread's
6 MB of staging and its 6 MB range did not stay in the shared cache, so each was another trip
through memory.

Since 5ba274c a block is copied once, to where it stays, and its run holds labels and addresses.
Records of under 64 bytes on average are still copied; that threshold was not tuned.

| | seconds | CPU-seconds |
|---|---|---|
| runs of copies, as in 17fe2a2 | 1.44, 1.46, 1.80 | 39 to 42 |
| runs of references (kept) | 1.11, 1.11, 1.12, 1.12, 1.47, 1.53 | 31 to 33 |

The host was taking CPU time away during the three slow runs. Prefetching 20 records ahead instead of 8
changed nothing.

## Large records, and one shard

A buffer for the largest record on every thread would be four times the whole limit. Threads read
within small limits, and a unit that fails there is read again within the true ones, by one thread
at a time. That needed no change to the readers; the price is that bad input is read twice before it
is refused.

Threads take turns in lanes of neighbouring shards, because a file admits one writer at a time. With
one shard all threads sort and gather, and hold their output until their turn, but the checksum and
the write are serial: 6.1 to 6.7 s. Writing one file from many threads was not tried.

## Against the peers

`bench/one_machine.py --against ...`, tools in turn, three runs. The peers' start-up is left out.
DuckDB 1.5.1, Polars 1.44.2, Spark 4.1.2. The Ray script has run only on 200,000 lines.

At 7465548:

| | seconds | |
|---|---|---|
| eshuf, ample (9 runs) | 1.01 to 1.17, median 1.08 | 29 to 33 CPU-seconds, 10.4 GB |
| plain parallel copy | 0.40 to 0.41 | 0.81 to 1.07 as the first command after generating the data |
| Polars | 6.7 to 8.2 | |
| DuckDB, 16 threads | 9.4 to 10.6 | |
| Spark | 15.8 to 16.7 | |
| eshuf, 10 GB | 1.26 to 1.28 | |
| eshuf, heavy-tailed sizes | 1.18 to 1.34 | 1.1 times |
| eshuf, 60% of the data in one file | 1.18 to 1.25 | 1.1 times |
| eshuf, 1.2 billion 8-byte records | 7.1 to 8.0 | 6.8 times |
| eshuf, 1,000 lines (6 runs) | 0.009 to 0.011 | |

At 727164d, on a machine whose host was busier:

| | eshuf | its peak RSS | DuckDB | Spark |
|---|---|---|---|---|
| 10 GB | 1.38 to 1.44 | 9.43 GB | 11.6 to 12.3 | 16.8 to 17.5 |
| 2 GB | 2.58 to 2.89 | 1.66 GB | 20.1 to 21.2 | 19.0 to 20.9 |
| ample | 1.41 to 1.50 | 10.4 GB | | |
| ample, 8-byte records | 7.7 to 8.5 | 19.2 to 19.8 GB | | |

DuckDB's limit in the 10 GB row is 8 GB: with 5 GB and 16 threads it ran out of memory three times
of three.

727164d copies records of 8 to 16 bytes without calling `memcpy`, which had 10% of their profile.
Their ratio there is 5.6, but only because the 300-byte runs were slower; the two commits were not
timed side by side, so the aim of 6 is not shown to be met. Such records make a range of 35 MB with
its sorting space, so finer cells for them are the next thing to try.

## Short records

A profile of 8-byte records put 70% of gathering and 36% of partitioning on one load each. Prefetching 8
records ahead is 25 ns when records go by that fast. The rest was passes over 16 bytes of key for each 8 of
record, in ranges too large for the cache. 1.2 billion records, three runs each, on two idle machines:

| | seconds | 300-byte records | ratio of medians |
|---|---|---|---|
| `8bffbd6` | 8.82, 8.19, 7.80 | 1.19, 1.12, 1.11 | 7.3 |
| 48 records ahead (`7267ca2`) | 7.47, 7.41, 7.51 | 1.14, 1.11, 1.18 | 6.6 |
| `8bffbd6`, second machine | 7.85, 7.56, 6.65 | 1.11, 1.10, 1.02 | 6.9 |
| also three passes fewer, and ranges of a quarter (`8ec3b1e`) | 5.81, 6.03, 5.46 | 1.04, 1.10, 0.99 | 5.6 |

I first dismissed smaller ranges, since halving or doubling them changed nothing on 8 threads. They paid only with
32, which share the cache: 74 to 76 s of user time against 81 to 84, on a busy machine. Halving the runs as well
gave 75 to 85. Cells are chosen before the records are counted, so the first 16 KiB are read for a hint.

## Many threads for one file

A throwaway program wrote 6 GB to `/dev/shm`, and 2 GB to ext4 with a sync. Seconds, one run each, on a busy machine:

| | memory, 8 threads | memory, 32 | ext4, 8 |
|---|---|---|---|
| a file for each thread | 0.50 | 0.37 | 0.62 |
| one file, `pwrite` | 4.55 | 4.40 | 0.96 |
| one file, pages mapped in by all threads, then `pwrite` | 2.56 | 7.11 | 1.81 |
| one file, mapped piece by piece | 2.62 | 6.19 | 1.75 |
| one file, mapped whole | 1.39 | 1.99 | 1.38 |

Threads gain nothing with `pwrite`, which holds the file's lock. Mapping is two or three times as fast in memory,
but slower on a disk, and a full disk then comes as a signal. So one shard is still written by one thread at a time.

## WebDataset

It took 1.41 and 1.52 times as long as lines for only 1.22 times the processor time, so part of it was serial. One
thread sorted all keys between the passes. With a slice for each thread (`3229c51`) it takes 1.32 times as long.
Tar files also cannot be split, so they are loaded before they are partitioned.

## Mapping the input

On a machine whose host takes back free memory, the default run was slower than one held to 2 GB: 3.35 s against 2.42, and only
2.2 times as fast as DuckDB. It took 100 CPU-seconds where a warm run takes 35. With ample memory the input was copied once, so a
run needed 20 GB of new pages where a plain copy needs 10, and each new page there is a fault in the host.

I had kept away from mapping, expecting small pages to make the gathering slow. A first trial on 8 cores and 4.8 GB showed no
difference either way, because neither form ran cold at that size. At full size:

| seconds | first run after a copy | warm |
|---|---|---|
| the input is copied (`2516068`), family 26 | 3.72, 2.47, 3.47 | 1.15 to 1.87 in 9 |
| a throwaway mapping with no checks | 0.84, 1.11 | 0.87 to 1.19 in 6 |
| as built (`bc665d3`), which compares each block with what was read | 1.19, 0.99, 1.00 | 0.82 to 1.15 in 9 |
| copied, on another machine | 3.66, 1.39, 1.17 | 1.30, 1.33, 1.15 |
| as built, there | 1.38, 1.30, 1.20 | 1.33, 1.21, 1.29 |
| 4.8 GB on ext4, copied | 2.86 | 2.09 to 2.12 |
| the same, as built | 2.17 | 1.92 to 2.33 |

So it gains where pages are new, and little or nothing elsewhere. `MADV_RANDOM` on the mapping changed nothing (1.51 to 1.70 s
against 1.51 to 1.78, straight after making the data). Freeing the copy as the output grows was not built: a range's records lie in
every block, so no page is free before the end.

The price is that the files must stay as they are until the run ends, not only until they are read. A change is found by looking at
each file again before the commit. A file that is cut short would end the process with `SIGBUS`, so a handler puts zeros in its
place and the run then fails by name. Mapped pages count as RSS, and the stash must hold whatever cannot be referred to, so files
are mapped only with memory for twice the input. A page cache under pressure from other programs would make the gathering read
from disk at random; that was not measured.
