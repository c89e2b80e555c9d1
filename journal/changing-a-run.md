# Exclusions, epochs after others, and recipes

## The problem

`--consumed` counts whole epochs. The first half of an epoch is a random half of its records, so a run that stopped there and gave
`--consumed 0.5` saw a quarter of a source twice and skipped another quarter. Loading a source again without one record did the same, since every later
record got another number. The options below were compared on paper, and only the chosen ones were built.

## What a stopped epoch has given

| way | why not |
|---|---|
| A set of the given records, made by reading JOB | A bit for each record is 40 GB at 100 TB, and would have to outlive JOB. |
| Keep JOB's order, and read on from the position | Nothing can be added or weighted anew. |
| **The key of the last given record** | Chosen. An appearance was given exactly if its key in JOB is no greater. That takes seven numbers, and two AES blocks for each record. |

The new epoch is then an ordinary mixture over a longer span of the source, with holes. Numbering the holes too wastes some numbers, but
left the engine's numbering, dictionaries and renaming of samples untouched.

The span's length uses P/n and not the key's share of the key space. The two differ by about 1/sqrt(n), and only the first makes "the rest" of an epoch that
was read to its end exactly nothing.

The bound on an epoch's records ignores stops. A tighter one would trust that a stop's position and key agree, and a recipe is a file that
anyone can edit.

An epoch after another keeps that one's holdout and exclusions. Held-out records were never given, but by their keys they look as if half of them had been. Dropping the holdout would
so have trained on a random half of the validation set. And a takedown must not end because a flag was forgotten.

## Where a long list lives

It must outlive JOB, all workers and a restore, since segments are rebuilt from it.

| way | why not |
|---|---|
| In the manifest or the job's record | Every rank fetches those, and ten million numbers take 3 to 30 MB. Lists of up to 10,000 do go there, so a usual takedown needs nothing else. |
| A blob on workers and shelves | Healing, leftovers, drains and restores would each have to learn of one more kind of blob, and a backup would not hold it. |
| **Pieces in etcd** | Chosen. Backups and restores needed one line. It costs a limit for each team, and a sweep. |

A worker is sent only the part for each block that it reads, so its memory does not depend on the list's length. Gaps between numbers would take a byte for each record of a block
that is nearly all excluded, which is 6 MB for the largest block of tiny records. Gaps between groups of eight, with a byte of bits, take a quarter of that.

The filter and the witness both use that part, so a fault in cutting it would hide from both. The witness therefore counts the exclusions in its block, and the commit needs their sum to be the list's.

## A step ends within a document

A position counts documents, so the first design repeated or skipped the rest of one document at every change. Putting that rest into the new epoch would make a record that no dataset has.
So the trainer carries it, as a list of tokens in its checkpoint, and `sequences` puts it first.

## What it costs

`python3 -m bench.epoch.tokens tokens.bin --rounds 4 --no-reading --dir /dev/shm` at 4a2e97a shuffled 4 GB of real text's tokens on 32 cores. Other tenants
kept the host busy, and runs of one kind differed threefold. So these are the best and the median of four, in seconds, and neither settles a difference of a tenth.

| | load | job | one machine |
|---|---|---|---|
| fixed rows | 3.47; 9.40 | 0.45; 0.92 | 0.57; 1.10 |
| token documents | 3.30; 6.98 | 0.48; 0.95 | 0.60; 1.14 |
| Megatron's files | 3.21; 3.56 | 0.46; 0.55 | 0.60; 0.95 |
| token documents, another epoch | | 0.47; 0.77 | 0.51; 0.97 |
| the same without a hundredth | | 0.57; 0.69 | 0.48; 0.76 |
| a whole epoch after half of one | | 0.55; 0.91 | 0.70; 0.88 |

By the best runs, documents cost at most 1.08 times what rows do, against a target of 1.2. Exclusions added 21% to the job and `--after` 16%, against a target of 10%.
On one machine `--after` added 37%, since it reads the input once more for its fingerprints.

A plain job streamed each block through the processor's cache into its run, while any mixture first read whole blocks into memory for the witness. Since 8284b5d the witness sees the stream too,
if no record appears twice and none is held out by content. On a busy machine, with 400 MB, the workers' median CPU time
with exclusions was 9 to 17% above a plain job's before, and 3 to 13% after, which is within the noise. A whole epoch after half of one took the old way, and 24 to 39% more.

### On a quiet machine

The same command at 7b5eca80 gave these medians and ranges of six runs.

| | load | job | one machine |
|---|---|---|---|
| fixed rows | 2.52 (2.37-2.59) | 0.311 (0.298-0.969) | 0.49 (0.46-1.52) |
| token documents | 2.52 (2.40-2.60) | 0.314 (0.300-0.365) | 0.51 (0.47-0.58) |
| Megatron's files | 2.59 (2.47-3.20) | 0.325 (0.314-0.371) | 0.53 (0.51-0.62) |
| token documents, another epoch | | 0.309 (0.294-0.337) | 0.52 (0.47-1.55) |
| the same without a hundredth | | 0.354 (0.343-0.422) | 0.49 (0.47-0.51) |
| the rest after a hundredth | | 0.317 (0.305-0.336) | 0.66 (0.62-0.70) |
| a whole epoch after half of one | | 0.394 (0.365-0.406) | 0.73 (0.65-0.91) |

So documents cost what rows do, and the rest of an epoch adds 2%. Three figures miss the tenth. Their causes were measured in CPU time, on a busy machine with 500 MB:

- **Exclusions add 45 ms, or 14%.** About 22 ms of CPU go to reading, sending and parsing the 20,000 numbers, one step after the other, as a dry run shows. The list
  also takes a write to etcd. Saving three copies of the JSON gained 2 ms. A packed form in the request might save half of the rest, and was not built.
- **A whole epoch after half of one adds 28%.** Some of its records appear twice, so its blocks did not stream. Now their first appearances do, and the bytes stay in memory for the
  others. In three alternating runs, the worker took 1.51, 1.37 and 1.39 times a plain job's CPU before, and 1.29, 1.25 and 1.23 after. The witness's hashing is 7% of what is
  left. Streaming all appearances side by side would break the rule that a run's cells are filled in order.
- **On one machine `--after` adds 28 to 41%,** since it reads the input once more for its fingerprints.

One Python process read these millions of tokens a second, in three runs on 1 GB, within 180 MB:

| from | all sequences | one rank of eight |
|---|---|---|
| a cluster | 243-265 | 191-223 |
| a folder of Megatron's files | 654-686 | 143-166 |
| a folder of `tokens` | 607-657 | 91-100 |

In the last case the largest cost is the CRC, at 24% of the CPU time, since the rank checks whole blocks around each slice. `epoch[i]` gave 207,000 to 241,000 rows of 4 kB a second
from the cluster, where batches gave 184,000 to 201,000. From a folder it had 67 to 77% of their rate.

## Sending a long list once

Every rank sent the list with every request, and a read-only token, which may store nothing, could not find its job at all. A cache in the client would have helped one process only,
and parts last five minutes. But jobs have their lists, and a manifest's hash of a list is easy to compute in any language. So a request first names the hashes, and
sends the list only after a 404.

## Wrong guesses

- A recipe first named files as they had been typed. The tests loaded `in/` from another folder than they shuffled in, and nine failed. A dataset now keeps the folder in which each part was loaded.
- `shuffle` first read `--exclude` before its inputs. For Parquet the command begins again in another program, which would have found a pipe empty and excluded nothing. That was seen in the code, before any run.
- The same request with `--after` failed once JOB was removed, so a rank that restarted could not find its job. A tester (a model) found that. The job now keeps a hash of its request.
