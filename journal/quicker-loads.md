# Loads that use all cores

## The problem

The load is half of a first epoch, and four kinds of input left most cores idle or busy with other things. `python -m bench.first_epoch` makes them all.

## The figures

`dataset add` alone, on 32 quiet cores with all files in memory. Old and new took turns. Seconds, in three runs each:

| input | workers | before | after |
|---|---|---|---|
| one `.gz` with 1 GB of text, `--cache` | 4 of 6 GB | 10.1, 10.0, 9.8 | 2.84, 2.94, 2.82 |
| 100,000 files with 0.6 GB, `--cache` | the same | 13.2, 15.7, 12.4 | 4.92, 4.32, 4.32 |
| those, read by the client | the same | 7.27, 7.25, 6.97 | 3.57, 3.46, 3.28 |
| 3 GB of Parquet, `--cache` | the same | 2.45, 2.54, 2.38 | 2.33, 2.17, 2.09 |
| that | 1 of 24 GB | 3.63, 3.46, 3.38 | 2.27, 2.10, 2.20 |
| 4 GB in 128 `.zst` files, `--cache` | 1 of 24 GB | 3.49, 3.43, 3.39 | 2.17, 2.08, 2.11 |

`libdeflate-gunzip` takes 2.14 s for the first, so its load went from 4.7 to 1.33 times that. Each row but those of small files
and the large worker's Parquet is the gain of one change.

## What was changed

**No cap of 16 units.** Memory and cores were already limits, so the cap only went. The grant now tells the client each worker's number.

**One large file.** A trial that coded the slices of each block on several threads took 4.4 s, since the decoder waited meanwhile. Now the reader copies
a batch into spare memory and reads on, while other threads describe, code and store it. A coder takes one of the turns that units take, and only if no unit waits. So
it stays within the same heap, and a load of many files makes no copies. Two buffers in the reader would save that copy, but every format's window
would have to know of them.

**Small files.** Each file call started a thread, so that a mount that hangs could be left behind. Threads are now kept for a second, and a file of up to 128 KiB is opened, read,
checked and closed in one call. On a busy machine, that alone took the worker from 48 to 14 CPU-seconds. I had expected that to be all, but the client then
took longer than the workers. It compared names through a locale, resolved every folder again for each file, and built the whole list twice. Those took it from 7.6 to 3.0 s.

The aim was a fifth of the old time, and this is a third. The client's 3 s are on one thread, and no step has more than a quarter of them: listing, the rules, real paths,
identities and the list.

So the listing and the rules now use several threads, and real paths and identities are found once, beside the workers' reading. A test for pipes had also gone through all files for each unit.
In turn, the load took 4.78, 4.31 and 4.52 s before, and 2.93, 2.92 and 3.58 s after. Against the 13.2 s above that is 0.22, so the fifth is narrowly missed. Building and sealing the list is what is left.

**Parquet.** Starting `eshuf-arrow` takes 57 ms, about as long as reading a small unit. A reader now takes one unit after another. An idle one outside the pool would break
`--memory`, so it keeps its grant. That passes the pool's line, in which a job may be waiting, so a reader takes no new unit after 2 s. One that has failed is never used again.
