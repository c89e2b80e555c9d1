# What Python waits for

One process read 0.5 GB/s from a cluster, where the aim is 0.8. From a folder, one rank of 64 with 16 records a step should be five times as fast as with 0.3.0. Times are from a quiet machine of 32 cores.

## From a cluster

For records of 300 bytes, one `bytes` object each takes 0.2 to 0.24 s a GB, and their sizes 0.07. So the floor is about 3 GB/s. With cold memory and the benchmark's check, the main thread takes 0.67 s. Receiving and the CRC
can run beside it. Each row below is one run, in seconds a GB. The last column is what remains, in which the main thread waits for the interpreter.

| | all | waits for data | waits for a core | the rest, beside its own work |
|---|---|---|---|---|
| requests of 4 MiB, 48 MiB ahead | 1.81 | 0.93 | 0.08 | 0.13 |
| each thread on a core of its own | 1.73 | 0.85 | 0.07 | 0.15 |
| a heap that is never given back | 1.69 | 0.85 | 0.05 | 0.14 |
| no CRC | 1.49 | 0.68 | 0.06 | 0.10 |
| 80 MiB ahead, and the main thread often makes way | 1.58 | 0.13 | 0.05 | 0.64 |
| a thread wakes only when a body is whole | 1.56 | 0.75 | 0.05 | 0.10 |
| requests of 8 MiB, 96 MiB ahead | 1.39 | 0.54 | 0.04 | 0.12 |

We had blamed the workers, and then the kernel for putting the threads on one core. It is neither. The reading threads get on only while the main thread lets them, and when it does, it waits as long for
the interpreter instead. There were 9,000 switches of thread a GB, which would make about 70 µs for each. A shorter switch interval, and smaller requests, lost.

So a plain body is now received in one call, where Python made two for each piece. Requests and windows are also twice as large, which doubles a reader's memory, to about 100 MB.
With TLS, Python still makes a call for every 16 KiB.

## From a folder

A slice of JSON lines needs a block of 64 KiB, whose CRC was half of the work. Checks now run outside the threads' turns. One CRC over many joined blocks gained nothing on four cores, since joining copies them.
Bundles of 1 MiB or less were slower than those of 4.

For Parquet rows of 3 kB, a rank needs 43 rows of each row group. It no longer decodes the dictionary of 1 MB unless its pages use it, and it parses the pages' headers in a third of the time.
That leaves 4.9 ms a group: 0.55 to read it, 1.75 for its CRC, 1.6 to decode three or four pages, and 1 in Python. Five times 0.3.0's rate allows 1.1 ms, so threads would have to do the rest.

| row groups ahead | 0 | 4 | 6 | 8 | 12 | 16 |
|---|---|---|---|---|---|---|
| thousand rows a second, in two runs | 8; 6 | 19; 17 | 20; 15 | 16; 11 | 11; 10 | 12; 9 |

More threads lose, with only two or three cores busy. Each call of pyarrow gives up the interpreter, and so does each read that it makes of a Python file. Going further takes compiled code, or
a mark for each page in the index. Rows of 300 bytes cannot gain, since a rank needs some of nearly every page.

## The result

The two versions ran in turn, three times each. Both had the same benchmark, whose check is now cheaper, and which reads a folder as eight ranks, one after another.

| `python3 -m bench.reading.` | 0.3.0 | `233562c8` | aim |
|---|---|---|---|
| `trainers --records 5000000`: one process, GB/s | 0.41 to 0.45 | 0.53 to 0.63 | 0.8, missed |
| the cluster's CPU-seconds a GB for 8 ranks of 256 | 8.4 to 9.4 | 7.0 to 7.4 | |
| for 512 ranks of 4 | 131 to 207 | 13.7 to 14.4, or 1.95 to 1.97 times that | 2 times |
| `folders --records 1000000`: JSON lines, thousand records a second | 36 to 39 | 166 to 175, or 4.5 times | 5 times, missed |
| Parquet rows of 3 kB | 7.6 to 8.3 | 15.9 to 20.0, or 2.4 times | 5 times, missed |
| `start --replay --ranks 16384 --kinds resume`: seconds until all have a batch | not run | 5.6 to 6.4 | 20 |

One process gained less than the count of switches had promised, and less than the larger requests alone did in their single run. So receiving a body in one call has no proved gain: we never timed it by itself, nor
took the waits apart again afterwards. JSON lines keep only 1.2 cores busy, so little of the CRC really runs beside the rest. A faster CRC than zlib's would save up to half of their time, but the package would need its first dependency.
