# The ways in and out

A first epoch took 7 to 10 s from files to files, of which the job was 1 to 2. `python3 -m bench.interfaces` times every way beside
`cp`, `sendfile` and the peers, and checks every record. All runs here had 6.1 GB in memory on 32 quiet virtual cores of an AMD EPYC
without AVX-512, and four workers of 4 GB with two copies. `downloads` are 16 at once from one worker on 16 cores.

| seconds; incompressible / text | before, one run | first changes, one run | `218aa07`, median of three | target |
|---|---|---|---|---|
| `dataset add` | 4.4 / 7.1 | 3.8 / 4.7 | 2.8 / 4.1 | |
| the job | 1.7 / 1.0 | 1.4 / 0.85 | 1.2 / 0.73 | |
| `export` | 1.2 / 1.9 | 0.87 / 1.8 | 0.82 / 1.6 | |
| these three | 7.3 / 10.0 | 6.0 / 7.4 | **4.8 / 6.3** | 3.75 / 5.3 |
| downloads, GB/s | 2.1 / 0.70 | 8.3 / 2.3 | **6.6 / 2.2** | 5 / 2.5 |
| `verify` | 1.0 / 8.2 | 0.47 / 2.8 | 0.59 / **3.1** | text: 2.8 |
| `cat` | 2.2 / 3.1 | 1.6 / 2.4 | 1.4 / 2.5 | no slower |
| `get` | 2.1 / 2.6 | 1.2 / 1.8 | 1.2 / 1.8 | no slower |
| `export` of Parquet | 8.4 | 6.5 | **2.6** | 3.3 |
| `export` of 8-byte lines | 8.1, by an earlier benchmark | **1.4** | not run | 2.7 |
| `shuffle` of Parquet; Polars | 3.1; 2.3 | 3.3; 2.3 | **2.6; 2.4** | 0.7 of Polars |

`cp` takes 0.6 s, and `sendfile` gives 18 to 21 GB/s. Each column is from another machine of that kind, so the programs did not take
turns, except with Polars. The three runs lay within 8% of their median, but for one `cat` of text in 3.1 s and one incompressible load in 3.2.
The later columns also have a faster cipher and fewer hand-overs of frames. The changes below were not timed one by one.

## What held each way back

| way | cause | change |
|---|---|---|
| downloads | The event loop wrote to every socket, and was 88% busy. | Other threads write. Steps have up to 2 MiB, and take no CRC of their own. The loop is 45% busy. |
| `verify` | A request was decoded on one core, 160 kB at a time. | A worker takes slices side by side. A CRC is a sum of shifted parts, so their order does not matter. |
| `export` of short records | The loop made a row of 32 bytes for each record. | A file's writer gets only the sizes, which another thread parses into the lane's own buffer. |
| `export` | Each 256 KiB started a thread, which can be left behind on a mount that hangs. | Large workers write 1 MiB at a time. |
| `get`, `cat` | A worker on the same machine got two reads at a time. | It gets one for each four cores, and `get` writes a file on each core. |
| a load | The pool has room for 15 blocks of a large worker, so 16 cores were busy. | A reader that finds the pool full sends from its own buffer. A load of text keeps 28 cores busy, in the same buffers. |
| Parquet | Mapping and unmapping memory held up all threads. | See below. |

**Parquet.** I first blamed too few writers. But with a file for each core, an export still kept only 8 cores busy, and more compressors
did not shorten a shuffle. `strace -c` then showed an `mmap` and a `munmap` for about every page of an export, which fits Snappy's scratch being just
above malloc's threshold. With a higher threshold, and Arrow's buffers cut from large stretches, the export went from 6.5 to 2.6 s. A shuffle lost
most of a pause of 0.4 s between its passes.

## What gained nothing

| tried | |
|---|---|
| glibc's `memmove` without `rep movsb`, which is slow on some of AMD's processors | no change in loads, exports or Parquet |
| each thread bound to a core | downloads of text fell to 1.3 GB/s; the rest stayed |
| threads under `SCHED_BATCH` and `nice` | `verify` took 2.8 s in one run; the rest stayed |
| a load that begins with its whole window | 2.7 and 2.8 s against 2.7 to 3.2, and it would overrun real links |
| four compressors for each Parquet shard in place of two | 2.5 s against 2.45 to 2.65 |

## The second round

We sampled the busy cores ten times a second, which showed more than the profiles had. These runs took turns on one machine. "After" has the first four
changes of the next table, before they met the engine's own.

| seconds, every run; CPU-seconds | `f2080d2` | after | target |
|---|---|---|---|
| `verify` of text | 3.09; 33 | **1.66**; 34 | 2.8 |
| downloads of text, GB/s | 2.2; 29 | **3.1**; 27 | 2.5 |
| an incompressible load | 3.77, 2.73; 56 | 2.15, 2.22; 44 | |
| that, its job and its export | 8.5, 4.7 | **4.2, 4.1** | 3.75 |
| a load of text | 3.66; 97 | 3.81; 96 | |
| that, its job and its export | 5.8 | **6.0** | 5.3 |
| `shuffle` of Parquet; Polars took 2.50 and 2.28 | 2.42, 2.42; 56 | 2.52, 2.39; 56 | |

| cause | change | what it gained |
|---|---|---|
| A step of decoding changed threads four times or more. Only 11 cores were busy, while 20 threads were runnable. | One thread does all of it for a worker's own segment (`983d8648`). | The first two rows above. `verify` also had the scattered order. |
| A loaded block passed through memory three times more than needed. | It is sent from where it was read (`677edde3`). | With the next, 12 CPU-seconds. |
| An arriving blob changed threads twice for each MiB. | One thread receives and stores it (`b2194021`). | The busiest loop fell from 25% to 16%. |
| We guessed that Parquet's writers waited for each other's turns. | A thread takes any free shard (`29d72124`). | Nothing here: 24 cores were busy as before. |
| Arrow takes and frees about ten buffers for each page, all under one lock. | Each writer keeps a few (`209e9f72`). | Writing keeps 29 cores or more busy. |
| Half of the cores idled for the last 0.5 s of a load of text. | Eight units for each core in place of four (`54ec91d0`). | Not timed by itself. |
| An export's event loop parsed rows. | The thread that reads them does (`8d9e3eb8`). | Not timed by itself. |

### Snappy

It was two thirds of a Parquet shuffle on an Intel Xeon. These are CPU-seconds a GB on one core of that busy machine, the best of five.

| pages | encoding: conda-forge's 1.2.2 | ours | decoding: conda-forge's | ours |
|---|---|---|---|---|
| prose, 200 kB | 3.0 | 2.7 | 1.9 | 0.77 |
| prose, 265 kB | 3.4 | 2.8 | 1.6 | 0.62 |
| prose, 30 kB | 2.9 | 3.4 | 1.5 | 0.60 |
| tokens | 2.4 | 1.9 | 1.3 | 0.63 |
| addresses | 0.56 | 1.1 | 0.42 | 0.23 |

The packaged decoders call `memmove` for each element. Debian's, which we had linked, takes 1.3 for prose. Ours moves 32 bytes without a call. It took a whole shuffle of
0.6 GB from 4.6 CPU-seconds with conda-forge's (4.6 to 4.9) to 4.0 (3.9 to 4.3), in five runs each, in turn. So it stays, and a fuzzer compares it with the library.

Our encoder (`62878e0b`) gave the library's very bytes. It searched four fragments in turn, without a branch on whether a place matches. It gained too little and lost elsewhere, so it was taken back.
So was ISA-L in place of Arrow's CRC of pages: it gained under 3%, and replaced a call that is not public. A whole pool for each writer had six to twenty times the page faults.

### TLS handshakes

3,000 clients connected at once to a coordinator with a key of RSA 2048, all on four busy cores, twice for each program. Workers have the same server.

| | on the event loop | on other threads (`9a33545a`) |
|---|---|---|
| the loops' CPU time for a connection | 1.14 ms | 0.22 ms |
| the longest wait of a client that was connected already | 4.6, 5.0 s | 0.19, 0.22 s |
| until all were answered | 6.6, 6.5 s | 4.4, 4.6 s |

### Every machine reads at once

On [the deep bed](deep-bed.md), `cat` took 76.7 s where the links allow 52. We blamed the reader's choice of holders. A fluid model of that bed, with disks and fair
links but no TCP, gave these seconds for two seeds:

| | neighbouring segments on one worker | on different workers |
|---|---|---|
| one read at a time for each holder | 73, 74 | 61, 61 |
| at least four reads under way (kept, `e6a3f0cf`) | 70, 72 | 60, 60 |
| at least eight | 71, 73 | 59, 60 |
| eight, and 256 MB ahead in place of 64 | 67, 66 | |

Readers advance through the epoch together, so they used only about 14 of the 60 first holders. No reader can mend that, and so segments are now dealt to the workers in a circle (`465ca82d`).
`verify` and `get` need no order, and take an epoch in a scattered one. The reader's changes were not timed by themselves on real links.

### Every machine loads at once

Ten network namespaces with links of 78 Mbit/s each loaded a part of 36 MB, for which the links allow 7.7 s. That took 13.0, 13.5 and 14.5 s, and the busiest machine sent 3.1 to 3.4 bytes for
each of its part. [The cause](bugs/loads/parts-give-up-sound-copies.md) was not the queues. Without it, the load takes 11.3 to 11.5 s, and the busiest sends 2.3.

## In turn with 0.3.0

`1cf08e0` has that release's speed. These are seconds, as the median and range of three runs. The new program is `ad52407f` for the first ten rows, and
`c431aea9` for the others. Downloads of text ran out of time twice, so that row joins five old runs and three new ones, of both commits, from two machines.

| input, way | `1cf08e0` | new | its CPU-seconds | target |
|---|---|---|---|---|
| incompressible, `dataset add` | 4.54 (4.52 to 4.97) | 2.40 (2.35 to 2.42) | 50 | |
| the job | 1.83 (1.71 to 2.25) | 1.02 (1.02 to 1.03) | 27 | |
| `export` | 1.28 (1.24 to 2.63) | 0.91 (0.88 to 0.93) | 21 | 3.75 for the three: **4.33, missed** |
| `cat` | 2.29 (2.19 to 2.47) | 1.01 (0.85 to 1.35) | 13 | |
| `verify` | 1.04 (1.03 to 1.08) | 0.57 (0.57 to 0.61) | 10 | |
| text, `dataset add` | 7.36 (7.31 to 7.47) | 4.04 (3.85 to 4.04) | 104 | |
| the job | 1.07 (1.04 to 1.09) | 0.69 (0.64 to 0.75) | 16 | |
| `export` | 2.00 (1.93 to 2.06) | 1.48 (1.44 to 1.50) | 37 | 5.3 for the three: **6.21, missed** |
| `cat` | 3.16 (2.99 to 3.24) | 1.93 (1.84 to 2.06) | 34 | |
| `verify` | 8.20 (8.08 to 8.65) | 1.68 (1.60 to 1.72) | 36 | a third: met |
| text, downloads | 8.12 (8.11 to 9.07) | 2.11 (2.02 to 2.14) | 31 | 2.5 GB/s: 2.9 |
| incompressible, downloads | 2.69 (2.59 to 2.77) | 0.88 (0.84 to 0.92) | 12 | 5 GB/s: 7.0 |
| Parquet, `dataset add` | 5.33 (5.25 to 5.59) | 3.35 (3.11 to 3.63) | 85 | |
| the job | 0.74 (0.70 to 0.75) | 0.46 (0.45 to 0.48) | 9 | |
| `export` | 9.10 (8.81 to 9.57) | 2.33 (2.24 to 2.44) | 59 | a third: met |
| `verify` | 6.66 (6.56 to 7.25) | 1.36 (1.27 to 1.37) | 26 | |
| 1 GB of 8-byte lines, `dataset add` | 1.84 (1.83 to 1.84) | 1.20 (1.14 to 1.24) | 12 | |
| the job | 1.14 (1.09 to 1.18) | 0.81 (0.77 to 0.83) | 19 | |
| `export` | 3.30 (2.77 to 3.61) | 0.50 (0.44 to 0.56) | 3 | a third: met |
| `get` | 2.24 (1.96 to 2.30) | 0.45 (0.40 to 0.50) | 5 | |
| `shuffle` | 0.64 (0.59 to 0.66) | 0.66 (0.66 to 0.73) | 16 | |

`cp` and `sendfile` took 0.3 s for the lines. All copies existed 1.4 s after the incompressible job's commit, and 0.6 s after that of text; the old program took 2.9 and 1.5.
`get` at 6.1 GB, `audit` and single downloads were not timed again.

We had not tuned to the next two inputs: 1 GB of short JSON documents in five files, on three workers of 1 GB. These are medians, old and then new.

| way | gzip, seconds | Parquet, seconds | 300 kB of text, ms | 300 kB of Parquet, ms |
|---|---|---|---|---|
| `dataset add` | 1.16, 1.10 | 1.27, 1.24 | 109, 114 | 152, 145 |
| the job | 0.43, 0.26 | 0.43, 0.25 | 49, 47 | 41, 39 |
| `export` | 1.01, 0.77 | 2.23, 0.67 | 34, 35 | 76, 68 |
| `get` | 0.57, 0.36 | 2.24, 0.69 | 22, 22 | 74, 59 |
| `cat` | 0.51, 0.37 | 3.37, 2.06 | 18, 18 | 70, 64 |
| `verify` | 1.89, 0.58 | 1.92, 0.61 | 20, 17 | 16, 19 |
| `shuffle` | 0.70, 0.66 | 1.44, 0.73 | 18, 21 | 73, 75 |

### The peers' settings

Polars 1.44 had run with its defaults, and a shuffle of Parquet took 0.77 of its time. That flattered us. We ran each of these settings once, unchecked and in this order,
and then the best three times in turn with eshuf, checked. The first runs of prose were also the first to touch the machine's memory. The peers' times leave out their start.

| seconds for 6.1 GB | prose | Parquet, whose files have 3.0 GB |
|---|---|---|
| Polars: defaults; huge pages; those and keeping freed memory; huge pages and streaming | 6.6; 6.0; 2.9; 4.4 | 2.4; 2.7; 2.1; 2.5 |
| DuckDB 1.5 with huge pages: 16 threads; 32 | 4.8; 4.2 | 3.2; 3.8 |
| the same with 2 GB: 16 or 8 threads; 4, with which it used up to 3 GB | out of memory; 10.2 | out of memory; 14.7 |
| the best Polars | 2.87 (2.79 to 2.95) | 2.13 (2.09 to 2.15) |
| the best DuckDB | 4.53 (4.25 to 4.64) | 3.48 (3.19 to 3.55) |
| the best DuckDB with 2 GB | 10.4 (10.0 to 10.4) | 14.9 (14.5 to 15.0) |
| `eshuf shuffle` | 0.94 (0.84 to 0.96) | 1.98 (1.97 to 2.02): **0.93 of Polars, where the target is 0.7** |
| `eshuf shuffle` with 2 GB | 1.43 (1.40 to 1.52) | 3.29 (3.23 to 3.36) |

In an earlier run, `1cf08e0` took 3.50 s (3.42 to 3.54) for that Parquet.

## What is left

- **Text is bound by zstd,** which is 86% of the client's work in a load. Load, job and export take 157 CPU-seconds, so 32 cores need 4.9 s. Of twelve other settings, none
  saved more than 2% of zstd's time on prose without storing at least 2.7% more. Only [an encoder of our own](cost-of-compression.md#a-codec-of-our-own-lost-although-it-was-faster) did better.
- **Incompressible lines** take 98 CPU-seconds for those three, and keep about 23 cores busy although 32 to 40 threads are runnable. So this virtual machine's
  kernel leaves woken threads waiting beside idle cores. Four fifths of the workers' part of a load is the kernel's copying and its page cache.
- **A shuffle of Parquet** takes 53 CPU-seconds where Polars takes 48. So 32 cores need 1.66 s, and the target is 1.49. In a profile on the Xeon, Snappy's
  encoder had 51% of the time, `memmove` 12% and our decoder 9%. The encoder's bytes must not change, and no single copy has more than 2%.
