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
each of its part. [The cause](bugs/parts-give-up-sound-copies.md) was not the queues. Without it, the load takes 11.3 to 11.5 s, and the busiest sends 2.3.

## In turn with 0.3.0

`1cf08e0` has that release's speed. These are seconds, as the median and range of three runs.

| | `1cf08e0` | `92599775` | target |
|---|---|---|---|
| `shuffle` of 6.1 GB of Parquet; Polars took 2.67 (2.55 to 2.72) | 3.50 (3.42 to 3.54) | **2.05** (2.04 to 2.10), 0.77 of Polars | 0.7 of Polars |

| 300 kB, milliseconds, medians; text / Parquet | `1cf08e0` | `92599775` |
|---|---|---|
| `dataset add` | 112 / 150 | 116 / 156 |
| the job | 40 / 43 | 43 / 50 |
| `export` | 34 / 68 | 35 / 70 |
| `verify` | 17 / 17 | 18 / 19 |
| `shuffle` | 16 / 58 | 18 / 62 |

The other ways were not timed in turn with that release at full size, nor on an input that we had not tuned to. Their latest figures are those further up.

## What is left

- **Text is bound by zstd,** which is 86% of the client's work in a load. Load, job and export take 145 CPU-seconds, so 32 cores need 4.5 s. Of twelve other settings, none
  saved more than 2% of zstd's time on prose without storing at least 2.7% more. Only [an encoder of our own](cost-of-compression.md#a-codec-of-our-own-lost-although-it-was-faster) did better.
- **Incompressible lines** take 87 CPU-seconds for those three, and keep about 24 cores busy although 32 to 40 threads are runnable. So this virtual machine's
  kernel leaves woken threads waiting beside idle cores. Four fifths of the workers' part of a load is the kernel's copying and its page cache.
- **A shuffle of Parquet** takes 56 CPU-seconds where Polars takes 65, so 32 cores need 1.75 s. The other 0.3 s are the program's start, the step between its passes, and its end.
  Polars' time leaves out its own start.
