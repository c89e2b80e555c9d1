# Storing a dictionary once

## The problem

Every epoch's document held a copy of its datasets' dictionaries, and every worker that served the epoch held another.
That is harmless for one dataset, and not for a mixture of hundreds that is drawn again each hour. These are single runs on
one machine, with workers of 64 MB and datasets from a pipe, which get the largest dictionary:

| | 0.2.0 | now |
|---|---|---|
| disk for 200 datasets and 64 epochs of 1.6 MB from all of them | 2,796 MB | 268 MB |
| the coordinator's peak RSS; after one worker was wiped | 308 MB; 2,217 MB | 46 MB; 81 MB |
| 150 downloads at once, of 150 epochs of 9 datasets: failed; the workers' peak RSS | 120; 75.4 MB | 0; 55.9 MB |

## Where it lives

| option | verdict |
|---|---|
| a blob named by its content, shared by all | it needs an owner that outlives any one dataset, a count of its users, and a way to heal it. Two datasets hardly ever train the same bytes, so it would save no more than the last option |
| a blob of the dataset | a third list of blobs for the healer to keep, and datasets of format 2 have none |
| a range of bytes in the dataset's document | a worker could read it without a coordinator, but the range moves whenever the holders change |
| the dataset's document, where it already is; the epoch names its place | chosen. A job already keeps its datasets, and nothing stored has to be rewritten |

Only the last was built. It has one trap. A job whose datasets are short of copies commits with more copies of its
segments, so that it does not depend on the datasets. It would still have depended on their dictionaries. Such an epoch
embeds them as before, which readers must understand anyway for format 2. Epochs of format 2 stay as large as they were.

A client that decodes an epoch still fetches all of its dictionaries, once, so a tiny epoch of many datasets moves more
dictionaries than records. Reads that decode nothing no longer do.

A coordinator keeps the dictionaries that it was asked for apart from the documents. A dataset's document can be 49 MB, so two
of them push each other out of that cache, and each of 800 workers would have had one fetched again.

## In a worker

The budget counted only whole codebooks that were still in the table. Those being fetched, their pages, and those that a
reader held after eviction were free. Now each dictionary charges one counter for as long as it exists, and goes to a scratch
file if there is no room. Nothing is evicted to make room: readers go round all dictionaries in turn, which is the worst case
for evicting the least recently used. A dictionary in the file moves into memory when an idle epoch is forgotten.

Dictionaries are known by their dataset and their place in it, and not by their hash. XXH3 is not made to resist a team
that wants its dictionary to pass for another's.

## Only zstd's stable interface

The build failed with the headers of 1.5.7, which deprecate the block functions. The stored bytes are unchanged. A small
program on one core of a busy machine trained on 2 MB and coded a tenth of the records of `bench/common/real_text.py`; the
times are the best of seven, and varied by a third between runs.

| | ratio before; now | decoding, CPU-seconds a GB, before; now |
|---|---|---|
| prose of 322 bytes | 2.051; 2.055 | 1.9; 2.9 |
| JSON lines | 2.282; 2.275 | 1.7; 2.4 |
| prose of 3 kB | 2.646; 2.649 | 1.2; 1.9 |
| tokens | 3.683; 3.676 | 1.3; 1.7 |

**Decoding** puts a frame's headers back around each block. That loses the trick of decoding just behind a copy of the dictionary,
so zstd calls `memmove` for each match, and this is the price. Decoding into a larger buffer of our own gained nothing beyond
the noise, and nor did 1.5.7. `ZSTD_decompress_usingDict` could have the dictionary before the output, but builds its tables
again for each record.

**Training.** The stable trainer searches for its parameters, and takes 0.5 s where fixed ones took 0.04 s, in every load. So eshuf
chooses the content itself in 50 lines, and has the stable `ZDICT_finalizeDictionary` add the tables. It takes 0.04 s.

**Frames on the wire** had a middle step that only Huffman-coded the bytes, through an experimental parameter: 0.66 of prose for
1.1 CPU-seconds a GB. The nearest stable settings were no cheaper than level 1, which leaves 0.46 for 3.9. The smallest hash table
left 0.57 for 3.2, and level -5 left 0.70 for 3.1. So the step is gone, and frames are compressed at level 1 while a tenth of the
machine is idle. That concerns only records that are stored uncompressed, and was not timed on real machines.
