# Winning back what compression cost where cores bind

*The changes to the Python reader were taken out before the release of 0.3.0. [A later entry](interfaces.md) goes on with loads and downloads.*

All runs were on one machine of 32 cores that other work kept at a load of 5 to 30, with four workers of 3 GB and the
cluster's files in `/dev/shm`. So CPU-seconds and counts of runnable threads decide, and seconds are only a hint. The
text is `prose.txt` of `bench/common/real_text.py`, named 15 or 25 times. "Before" is `e716f42`.

## A load used half of the cores

A load of text took twice as long as in 0.1.0, with 14 of 32 cores busy. We sampled the states of the threads in `/proc`
ten times a second. The client's runnable ones swung between 7 and 19, and the workers' rose whenever the client's fell.
So the two shared one limit. It was the client's pool: a block that is being compressed lies in the same 512 MiB as those
being sent, and only 15 blocks of a large worker fit there. Small workers have small blocks, which hid it.

| 3.8 GB | the client's runnable threads, mean | CPU-seconds, client; workers | the client's peak RSS |
|---|---|---|---|
| before, one run | 10.6 | 44; 16 | 1.5 GB |
| a block more for each core (`4481b27`), two runs | 26, 29; and 32 to 40 while it compresses | 53, 46; 18, 20 | 2.2, 2.3 GB |

A block also gives up its core as soon as it is compressed, since the pool already bounds those that wait.

The price is 32 MiB for each core. Two ways around it were only argued. A reader could compress within its own buffer,
but a pipe or one `.gz` file has one reader, so both ways would have to stay. Smaller blocks would change every job's plan.

zstd is 81% of the client's time, and the copy into the pool under 4%, so the copy stays. A load takes 16 CPU-seconds a GB
where 0.1.0 takes 9. It can therefore be as fast only while cores are idle. The first load on a fresh cluster also spent half a
second in clearing huge pages for its sample. The second did not, and we left it.

## One download kept one thread busy

*This tuning of downloads, and that under "One download" below, was taken out before the release of 0.3.0.*

We guessed at the limit of two reads under way at each holder. But the serving worker's event loop ran for nine tenths of
the download. By `perf`, a third of that was the write to the socket, a fifth was waking other threads, and a tenth was
parsing rows. A step of 320 kB changed threads for its marks, its rows, its records, its decoding and its CRC.

`0b480d2` has another thread write to the socket, makes the steps of compressed records up to four times as large, parses
rows in place, and takes no CRC of a step. The four were not timed apart. A large step fetches about as many stored bytes
as a plain one, so the links see the sizes that they were tuned for. Lanes grow only while at least 16 remain, so a worker
of 64 MB keeps its small ones. Its peak RSS in `bench.epoch.compression` was 49.7 MB before and 48.8 MB after.

| one shard of 2.3 GB by `curl`, three runs, equal `cksum`, load 5 | the loop's CPU-seconds | all workers' | seconds |
|---|---|---|---|
| 0.1.0 | 1.34, 0.95, 1.11 | 3.7, 2.9, 3.3 | 1.44, 1.02, 1.34 |
| before | 2.42, 2.45, 2.68 | 12.7, 12.8, 13.5 | 2.67, 2.68, 2.98 |
| after | 0.58, 0.57, 0.60 | 10.7, 10.2, 10.3 | 1.34, 1.23, 1.23 |

That takes eight cores. zstd and its `memmove` are two thirds of what is left.

## Checksums that seemed to protect nothing

All of eshuf's CRCs together are 2% of a client's load and 3 to 4% of a download, so little was at stake.

| the CRC of | what reads it | now |
|---|---|---|
| a block's plain bytes, when it is then compressed | nothing | not taken |
| a step of an HTTP download | nothing | not taken |
| a step of `cat` | the comparison with the manifest | kept |
| a run of `eshuf shuffle`, in memory or spilled | nothing; the digests catch damage | not taken |
| a worker's run in memory | only a relay did, and the relay is gone | removed |

The CRC of a step of `cat` could be combined from those of compressed records. But plain records have none in flight, and
it is the only check of the bytes as they lie in the buffer that is written out.

## Python

`bench.reading.python_cost` gives these, in CPU-seconds a GB of ranks, decoders and workers together. Each is the median
of three readings, and tokens count as four bytes.

| | before | after |
|---|---|---|
| token lists as dicts, 400 MB, two ranks | 65.4 | 14.0 |
| token lists as Arrow tables, 800 MB, two ranks | 13.3 | 12.0 |
| images, 2 GB, eight ranks | 3.6 | 3.6 |

The workers took 1 for the smaller list of tokens and 3 to 4 for the larger, where zstd was 70% of their time. So the first
two rows do not compare with each other.

**Dicts.** We first profiled tables, and found nothing near the 96 that had been reported. The cost is in `to_pylist`, which
makes an object for each token on the way. On 500 rows it took 49, against 5.6 for `memoryview.tolist`, and 3.4 if each row
is converted only when it is asked for. That is built for top-level lists of numbers without null elements (`57f1e9a`).
Other columns still go through pyarrow.

**Tables.** The decoder gave all its buffers back after each message, and faulted in three pages for each page of rows. With
them kept (`828dcfa`), it takes 2.9 where it took 4.7. The rest is spread thinly over copies and over Parquet's levels, which the
decoder writes and pyarrow reads for every token. Halving it would need a second decoder that builds Arrow's arrays itself.

**Images** are not halved. One rank takes 2.3: 0.6 for zlib's CRC, 0.3 for cutting the records out, and 1.3 in the kernel. The
workers take 1.05, of which 84% is the kernel's. With `malloc` told to keep all freed memory, the faults vanish and the rank takes
1.85. A pool of buffers could therefore win a seventh of the total, and was not built. Eight ranks read 2.4 to 2.7 GB/s at a load of 15.

### Tables, by a second decoder

`052ac118` is that second decoder, in Python, for rows whose columns are all integers or lists of them. It copies a list whole, and any
null, empty list or other type sends the rest of the reading to the program. Slices of `memoryview` first cost more in the garbage
collector than they saved in copies. These are on 32 quiet cores, in turn, three runs that are each the median of three readings.

| CPU-seconds a GB | b608555 | `052ac118` | GB/s, before; after |
|---|---|---|---|
| token lists as tables, two ranks | 16.2, 18.2, 17.1 | 7.3, 8.1, 7.7 | 0.20 to 0.23; 0.49 to 0.57 |
| images, eight ranks | 4.9, 4.9, 4.9 | 4.9, 4.8, 4.6 | 2.05 to 2.21; 2.17 to 2.27 |

### Images, again

Half would be 2.4, of which the workers take 1.15. zlib's CRC, the receive and the cutting are 42% of a rank's 3.6, and Python's library
has no faster check as strong. These were tried on a busy machine, for a few lines each, and none was kept:

| way | rank and workers together |
|---|---|
| bodies in huge pages | more faults, and a fifth dearer |
| a pool of bodies | 6% cheaper |
| one blocking receive for a body | no cheaper |
| requests of 16 MiB in place of 4 | 12% cheaper, but a window then reaches fewer workers at once |

## Decoding with zstd's stable interface

One core of a busy machine decoded 9 MB of prose records in random order. Each figure is the best of seven, in CPU-seconds a GB.

| way | |
|---|---|
| a frame, into exactly the record's place | 5.3 |
| with 64 bytes of room behind it | 4.8 |
| **into a small buffer with room, and copied out** (`4680c235`) | 4.6 |
| `ZSTD_decompress_usingDict`, just behind the dictionary | 29 |
| the block functions, just behind the dictionary, as in 0.2.0 | 3.7 |

That wins back nearly half. An earlier trial of the same buffer had been lost in the noise. For compressing, level 2 takes 17 to 19%
less time than level 3, and stores 2.5% more, which every epoch would pay. Nine other settings of the tables were no better a trade.

## On a quiet machine

`bench.epoch.compression --times 15 --memory 3GB --only http` downloads 2.3 GB, and checks it in Python. On 32 quiet cores, in turn,
it took 4.3, 4.3 and 4.2 s at d851b24, and 3.0, 2.9 and 3.0 s at 01178df. 0.1.0 did not run beside it, and the load was not timed there.

With `--times 30 --only load get http cat`, which is 4.6 GB in 32 shards, in turn with 0.1.0:

| seconds | 0.1.0 | `5845d789` |
|---|---|---|
| load | 6.85, 3.06, 3.29 | 3.68, 3.73, 3.56 |
| `get` | 1.59, 1.68, 1.65 | 1.91, 1.89, 2.00 |
| `cat` | 3.52, 3.62, 3.61 | 3.92, 3.90, 3.83 |
| HTTP, one shard after another | 3.85, 3.77, 3.57 | 6.14, 5.95, 5.98 |

**The load** now keeps 27 of the 32 cores busy, and zstd is 62% of their work. Its 88 CPU-seconds alone take 2.8 s.

**A download** of 16 shards took 2.85 s, where half of 0.1.0's time above is 1.9. Of the gap, 0.3 s is the wait for the first bytes of the shards, since all
lanes begin at once. The rest is the kernel's placing of threads in this virtual machine. The workers' threads ran for 12 s, and waited 6 s
for a core while 84% of the cores were idle. Under the real-time policy, which always looks for an idle core, they waited 0.1 s and the
download took 2.35 s. Our guesses were wrong. Longer pages of segments, eight reads at a holder, writing on the loop, sealing frames on
the loop and smaller lanes gave 2.6 to 3.3 s, alone or together.

## Nearer to the limits

These are on 32 quiet virtual cores, in turn, by `bench.epoch.compression --times 30 --memory 3GB` and `bench.reading.python_cost images`.
The epochs of `67fe909` are [woven](reading-woven.md).

| | 0.1.0 (`b2596e1`) | `67fe909` | the limit |
|---|---|---|---|
| load, seconds | 6.12, 3.46, 5.19 | 3.58, 3.70, 3.87 | 3.1: 92 CPU-seconds on 32 cores, after 0.25 s for the dictionary |
| `get` | 1.80, 1.75, 1.95 | 1.43, 1.52, 1.61 | 1.0: 31 CPU-seconds |
| `cat` | 3.91, 3.76, 3.68 | 3.95, 3.52, 3.74 | |
| HTTP | 4.05, 3.59, 4.21 | 4.77, 4.62, 4.78 | 3.3: the reader's own thread takes 2.8 s, and the heads of 32 answers 0.5 s |
| images, CPU-seconds a GB | | 3.73, 3.94, 3.87 | |

### A codec of our own lost, although it was faster

`408256d` decodes zstd's blocks itself, and `74d9e75` takes two literals at a look. It agreed with libzstd on all that four levels made, and
on damaged blocks. We also wrote an encoder for records of up to 4 KiB, with the dictionary's codes, which was never committed.
One busy core, best of several runs, on 8 MB that the dictionary had not seen:

| prose | CPU-seconds a GB | stored share |
|---|---|---|
| decoding by libzstd | 2.4 to 2.6 | |
| ours | 1.9 to 2.0 | |
| ours, with pairs of literals | 1.6 to 1.7 | |
| encoding by libzstd | 8.4 to 8.9 | 0.473 |
| ours, with copies of four bytes or more | 8.0 | 0.508 |
| ours, with five or more | 6.1 to 6.9 | 0.458 to 0.461 |

We had expected a factor of three, since we took the setting up of frames for the cost. It is rather in chains of lookups that wait for each other, and in
branches that cannot be foreseen. Probing two to four places at once gained no time. On made-up JSON logs the encoder stored 5 to 8% more than libzstd.

The decoder took a download's workers from 5.7 to 4.1 CPU-seconds a GB, on different machines, but hardly shortened the download. It is 700 lines on which every read of stored data
would depend, for a step that is not on the way to the commit. So `63bc0dd` removed it.

### The load is bound by zstd

A block of 32 MiB kept one core for 0.4 s, and we guessed that the idle cores at both ends were the gap to 0.1.0. `abe1d65` compresses a block in slices of 2 MiB.
That kept only 26 cores busy while each slice waited for a permit, and 28 once all are queued (`05ede01`). More blocks at once reach 30, but use more CPU-seconds,
and take as long. So **the load is no faster** than at `5845d789`. The client's peak RSS fell from 2.7 GB to between 1.7 and 1.8 there.
But the slices needed buffers beyond the 0.5 GB and 32 MiB a core that the manual promises, so they were taken out again.

### One download

The large lanes of `b39614d` are the client's, so they help `get` and not HTTP. For HTTP we put switches into one build, and read half of the shards with each
setting in turn. These are seconds, as medians of three; the two columns are from different machines.

| setting | our decoder | libzstd |
|---|---|---|
| as before | 2.40 | 2.37 |
| eight reads at a holder in place of two | 2.36 | |
| that, and the thread that slept last is woken first | 2.38 | |
| that, and threads bound to cores; or under `SCHED_BATCH`; or with long slices | 2.17; 2.21; 2.26 | |
| that, and twice the memory; or lanes of a quarter the size | 2.53; 3.49 | |
| **a decoder yields after each 64 KiB** (`801f534`) | 2.00 | 2.20 |
| that, and small first steps | | 2.16 |
| that, and writing on the loop | | 2.42 |

Each of the rows with "that" adds to the second or to the bold one. Yielding lets the threads that move the bytes pass a decoder that shares their core. It is done only while a quarter of
the machine is idle, since a thread that yields on a busy one loses its share. What is left of the gap to 0.1.0 is 10 ms for each shard's first step, and pauses of the reader that we did not trace.

### Images: both halves of the page faults

A rank had 330,000 faults a GB, for the answers and for the records cut from them. The earlier trials each removed one half, and made the other worse: glibc keeps only twice
the largest block that it has freed, and the answers had been those blocks. On a busy machine:

| | a rank's CPU-seconds a GB | faults a GB |
|---|---|---|
| before | 3.0 to 3.1 | 310,000 |
| glibc keeps 62 MiB | 2.9 to 3.1 | 260,000 |
| a pool of bodies | 3.1 to 3.3 | 335,000 |
| the pool, in huge pages | 2.7 | 215,000 |
| the pool, and glibc keeps 62 MiB | 2.3 to 2.4 | 185,000 |
| **all three** (`11ecc5f`) | 1.8 to 1.9 | 18,000 |

The target of 3.5 for ranks and workers together is missed by a tenth. zlib's CRC takes 0.5, and stays, since nothing else checks plain HTTP. The workers take 1.4 to 1.5 on the quiet
machine and 0.7 on the busy one, where waking a thread does not have to wake a core. Reading a large record of a woven blob straight into its place (`ca4ba36`) saves a third of their calls, and no
time that we could measure.

*The commits e716f42, 4481b27, 0b480d2, 57f1e9a, 828dcfa, 052ac118, 4680c235, d851b24, 01178df, 5845d789, 67fe909, 408256d, 74d9e75,
63bc0dd, abe1d65, 05ede01, b39614d, 801f534, 11ecc5f and ca4ba36 are not in the history. They were joined into 1b4e970, which has the code
that was kept.*
