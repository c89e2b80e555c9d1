# Compressing each record once, at load

## The problem

On machines whose link and disk bind, an epoch of text took 59 s against 73 s for random bytes, although
frames were compressed in flight and the links carried 0.4 of the bytes. The disks still read and wrote
every byte, and the frames were compressed again in every epoch. A dataset and one epoch took 5.07 times
the text. Only the stored form can change that. A shuffle moves single records, so each must be
compressed alone, and a record of 300 bytes shrinks well only with a dictionary.

All text here is from `bench/common/real_text.py`: Debian's dictionaries, manuals and kernel source, as
152 MB of prose with 322 bytes a record, and as JSON lines. The benchmarks' generator was not used.

## The codec

Both were built behind the same interface, with the same dictionaries and framing: zstd at level 3, and LZ4HC
at level 4 (`43a8175`). `bench/epoch/compression.py --times 5` ran them in turn with 0.1.0, on four workers of
1 GB. These are means of two runs on a busy machine of 32 cores, in CPU-seconds a GB of records for client and
workers together. Its wall times varied by a factor of two, and decided nothing.

| data | codec | disk for five copies | load | epoch | `cat` | Python, workers' side |
|---|---|---|---|---|---|---|
| prose | none (0.1.0) | 5.07 | 11 | 8.0 | 3.0 | 1.8 |
| | zstd | 2.46 | 20 | 5.4 | 7.9 | 5.9 |
| | LZ4HC | 2.65 | 38 | 7.6 | 5.7 | 3.2 |
| JSON lines | none (0.1.0) | 5.05 | 11 | 8.1 | 3.0 | 1.7 |
| | zstd | 2.21 | 16 | 3.4 | 6.9 | 5.3 |
| | LZ4HC | 2.35 | 32 | 4.5 | 5.0 | 3.0 |
| prose of 3 kB | none (0.1.0) | 5.01 | 11 | 7.5 | 2.9 | 1.3 |
| | zstd | 1.87 | 15 | 2.5 | 5.7 | 4.4 |
| | LZ4HC | 2.11 | 35 | 3.5 | 4.7 | 2.5 |
| 32-bit tokens | none (0.1.0) | 5.00 | 10 | 7.9 | 2.6 | 1.1 |
| | zstd | 1.35 | 11 | 1.3 | 4.8 | 3.3 |
| | LZ4HC | 1.52 | 23 | 2.3 | 3.9 | 2.0 |

The epochs of 0.1.0 also differ by their engine, and make their second copy before the commit.

zstd was chosen. On machines whose disks bind, an epoch took exactly one read and one write of the stored bytes,
so its 6 to 11% fewer bytes are that much less time in every epoch, and it loads in half the processor time.
LZ4HC would save about 2 CPU-seconds a GB at each reading. It also needs a function that only Debian's static
library has.

## zstd's parameters

A small program coded a random fifth of the records on one core of a busy machine, so its speeds are low
and rough. Ratios include the six bytes of each record's head.

| level, dictionary | prose | JSON lines | MB/s in, prose |
|---|---|---|---|
| 1, 64 KiB | 1.90 | 2.09 | 135 |
| 2, 64 KiB | 2.01 | 2.21 | 121 |
| **3, 64 KiB** | 2.06 | 2.28 | 82 to 98 |
| 5, 64 KiB | 2.14 | 2.38 | 52 |
| 6, 64 KiB | 2.15 | 2.40 | 28 |
| 3, 32 KiB | 2.02 | 2.24 | |
| 3, 256 KiB | 2.13 | 2.35 | |

Level 5 buys 4% for twice the processor time at load, and a dictionary of 256 KiB buys 3% for four times
the memory in every reader. zstd's default training searches for parameters, took 0.52 s and gave 2.03.
Fixed parameters took 0.04 s and gave 2.05. A sample of 8 MB instead of 2 MB gained 0.4%.

The headers of a zstd frame and of its block take at least nine bytes, which is 6% of a compressed record.
They follow from the two sizes, so they are left out and put back for decoding.

## A shard's CRC without decoding

The manifest has the CRC-32 of each decoded shard. Decoding every record in every epoch would take about
2 CPU-seconds a GB, and every order task would need every dictionary. That was not built. Instead each
record carries its CRC, which adds 2.6% to the stored prose, and a segment combines them. The same CRC lets
every reader check the decoder and the dictionary.

| way to combine | ns a record |
|---|---|
| zlib's `crc32_combine` | 150 |
| running the CRC over as many zeros | 41 |
| two carry-less multiplications, made of integer ones | 12 |

The last is 2% of the workers' time in an epoch, by `perf`.

## Where dictionaries live

A reader meets the records of all datasets and parts in random order, so it needs all dictionaries at once.
These options were argued on paper:

| option | why not |
|---|---|
| one for each block or part | a dataset of 800 parts would need 70 MB in every reader |
| inside each segment | 1% of a small segment for one dataset, and more than the segment for a hundred |
| in etcd | users' text in the metadata and in backups, and 128 MB for 2,000 datasets |
| a blob of the dataset | a read of an epoch would depend on a second owner's blobs and passes |

So a dataset has one, which its parts agree on through a key that lasts only during the upload, and an epoch's
document had a copy, [until version 3](dictionaries.md). A dictionary is at most a thousandth of its dataset. A worker that cannot keep an epoch's
dictionaries in memory keeps them in a file, sorts each batch of records by dictionary, and opens each once for
the batch. With 100 dictionaries of 64 KiB on workers of 64 MB, serving Python took 38 CPU-seconds a GB at first,
and 21 after two copies were removed and batches were made larger. One dictionary takes about 5 on the same
busy machine. This is the price of small workers: one of 16 GB keeps 2,600 in memory.

## What went wrong

**The sample came from the starts of files.** It took the first records of 32 units, and with files smaller than
a unit, every unit begins with a file. The first run on real machines repeated one file, so the dictionary knew
only the words that begin with A, and a copy took 0.578 of the text. Units for the sample are now planned on their
own, small and at irregular distances. Five copies of 16 such files went from 2.56 to 2.38 times the text.

**Reading by byte took three round trips a step:** marks, rows and records. We expected that not to matter. The
simulator found a reader with small buffers and slow disks that needed more than 45 s for 5 MB. A stream now keeps
its last reads of marks and rows, and decodes small steps without changing threads.

**Tests filled disks with zeros,** which now take no room. Three had to be given random bytes.

## What stayed

We expected to remove the compression of frames in flight. It is idle for coded records, where it tries one frame
in 33, but datasets that are in place, old, WebDataset or of short records have nothing else.

## Two savings found on the way

Both were measured by `read_bytes` of three workers with a read-ahead of 8 MB, for 608 MB of prose that is stored
in 290 MB.

| | before | after |
|---|---|---|
| A load evicted each block from the page cache before the next copy was fetched from it | 596 MB read | 0 |
| A reader takes turns between a segment's two holders, and both read ahead | 537 MB read | 309 MB |
