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

## A second round

Each variant below ran three times, in turn with the others. Only one thing differs in each.

| one process, from a cluster | GB/s | the main thread waits for data, seconds a GB |
|---|---|---|
| as above: requests of 8 MiB, three windows of 30 MiB | 0.56 to 0.62 | 0.78 to 0.91 |
| no CRC | 0.57 to 0.61 | 0.75 to 0.83 |
| a heap that is never given back | 0.52 to 0.62 | 0.80 to 1.03 |
| a switch interval of 1 ms | 0.56 to 0.66 | 0.63 to 0.74 |
| nine requests of a window at once, in place of four | 0.65 to 0.76 | 0.52 to 0.58 |
| four windows | 0.66 to 0.77 | 0.46 to 0.55 |
| five windows | 0.74 to 0.79 | 0.24 to 0.29 |
| nine windows | 0.78 to 0.79 | 0.08 to 0.15 |
| twelve windows of 6 MiB | 0.69 to 0.79 | 0.13 to 0.23 |
| **requests of 15 MiB** | 0.71 to 0.87 | 0.40 to 0.50 |

So the CRC is not the cause. A request takes about 60 ms, and only five are under way. Reading further ahead ends that wait, but the rate stops at 0.79 GB/s, or 1.27 s a GB.
With nine windows, the main thread works for 0.72 s of those, waits 0.13 for data and 0.15 for threads to start, and most of the rest for the interpreter.

We chose requests of 16 MiB, since they change nothing for ranks whose windows span many holders. More windows, or more requests at once, would change what thousands of ranks ask of the workers'
caches, which we could not test on real links. The cost is memory: in one run each, a reader's heap peaked at 134 MB, against 113.

| from a folder of random text | JSON lines, thousand records a second | one rank of 8, million tokens a second | Parquet, thousand rows a second |
|---|---|---|---|
| nine threads that take turns, or five for Parquet | 152 to 165 | 126 to 138 | 12 to 13 |
| the same with zlib-ng's CRC, which is seven times as fast | 174 to 176 | 137 to 143 | 15 to 18 |
| the same without a CRC | 211 to 229 | 164 to 193 | |
| no threads | 192 to 209 | 173 to 197 | 5 to 6 |
| three threads that take turns | 179 to 190 | 113 to 173 | |
| nine without turns | 136 to 138 | 103 to 119 | |
| **three without turns** | 192 to 243 | 141 to 166 | |

We had blamed the CRC, but fewer threads gain more than a faster CRC does, and need no dependency. So the turns are gone. A network's file system needs many reads under way, so
a reader has nine threads whenever its latest bundle took over 50 ms to read. That is tested with a slowed store, and was not timed on a real mount.
For Parquet, the faster CRC gains a third, where the aim needs twice the rate.

## The release

The two versions ran in turn, three times each, with Python 3.11. Commit 1cf08e0 stands for 0.3.0.

| `python3 -m bench.` | 0.3.0 | `c8eec0fb` | aim |
|---|---|---|---|
| `reading.trainers --records 5000000`: one process, GB/s | 0.43 to 0.45 | 0.68 to 0.78 | 0.8, missed |
| the cluster's CPU-seconds a GB for 8 ranks of 256 | | 7.2 to 7.7 | |
| for 512 ranks of 4 | | 14.3 to 17.4, or 1.9, 2.0 and 2.3 times that | 2 times, missed in one run |
| `reading.folders --records 1000000`: JSON lines, thousand records a second | 37 to 42 | 182 to 228, or 4.95 times by the medians | 5 times, just missed |
| Parquet rows of 3 kB | 7.2 to 8.0 | 17.4 to 18.2, or 2.3 times | 5 times, missed |
| `reading.start --replay --ranks 16384 --kinds resume`: seconds until all have a batch | | 5.8 to 6.1 | 20 |
| `epoch.tokens tokens.bin --tokens 1e9 --dir /dev/shm`: million tokens a second from a cluster; as one rank of 8 | | 254 to 267; 197 to 202 | 100 |
| from a folder | | 523 to 626; 100 to 120 | 100 |

The larger requests cost more memory than the heap shows. A process that reads all tokens from a cluster peaked at 334 to 368 MB, and one rank of 8 at 165 to 195. In two smaller runs each,
its heap peaked at 83 MB with requests of 8 MiB and at about 100 with 16, but the process at 212 to 231 and at 275 to 286. We suspect that the allocator keeps freed bodies for each thread, and did not trace it.

## Parquet by pages

A rank of 64 needs three or four of a row group's 35 pages of text, but read and checked them all, because the index has only one CRC for each group. Checking pages by their own CRCs alone
would not tie them to the index. But CRCs can be joined, so the headers' bytes and the CRCs in them give the group's CRC without the other bodies.

For rows of 3 kB, that took a rank from 4,400 to 4,700 rows for each CPU-second up to 6,000 to 6,300, in turn on an overloaded machine. What is left is mostly pyarrow's decoding of
900 kB for the 130 kB that are wanted. Only smaller pages would cure that, and they would change the shards' bytes. From a bucket the group is still fetched whole, since each header tells where the next one is.
