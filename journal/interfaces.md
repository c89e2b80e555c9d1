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

## What is left

- **Text is bound by zstd,** which takes 65 to 80 of a load's 103 CPU-seconds, and half of a download's. Load, job and export take 154, so 32 cores
  need 4.8 s. Only [an encoder of our own](cost-of-compression.md#a-codec-of-our-own-lost-although-it-was-faster) or a lower level would change that.
- **An incompressible load** takes 56 CPU-seconds on 25 cores. A quarter is the kernel's copies, and a fifth its locks and wake-ups.
- **A shuffle of Parquet** takes 61 CPU-seconds, as Polars does, so it cannot get below 0.8 of Polars' time. Snappy is 38% of them and `memmove` 25%.
  On another machine, four tenths of the latter came from Snappy's decoder, in which conda-forge's build does not inline it.
- **`verify` and downloads of text** keep only 11 cores busy. I did not find out why.
- **On 60 real machines** with links of 39 MB/s and queues of about 4 MB, a load in parts took 67 s where the links allow 42, and sent 2.76 bytes for each in
  place of 2.05. Its window allows [1.2 s of queue](loading.md#every-machine-at-once), so it probably cannot notice one of 0.1 s that overflows.
