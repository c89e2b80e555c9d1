# The source is the last copy

## The problem

With three copies on random machines, 8 of 800 lost at once cost a dataset of 12 TB a block with a chance of 21%
(calculated). One lost block killed the dataset and all its epochs, with the files intact in S3: a repeated load was
refused, and a new one was another dataset. And those files were stored three more times.

## Where a lost block is read

| option | for | against |
|---|---|---|
| in the partition task, as a block left in place is | needs no disk | a compressed file is read from its start by each run of each job and each rebuild; every reader of blocks needs a second path |
| **stored again as an ordinary blob** | read once for all; the exchange, copying and deletion do not change | one write of the lost share, which healing would make anyway |

## What the document holds

| option | added to the document |
|---|---|
| each block's extents, as in place | a path and a version for each block: about twice the document |
| the load's units and limits, to repeat its cutting | little, but a later release must cut batches exactly as this one does |
| **each file's version, and an offset where a unit begins within a file** | about 60 bytes a file, and 7 for every eighth block (calculated) |

The last needs only that a file gives the same records. The same code then repairs a dataset from any input that has those
records, a pipe too. Its price: a lone lost block of a plain file costs on average half a unit, which is four blocks. A cache
loses whole units, so it pays nothing.

## Who reads

Thirty jobs, the healer and readers' rebuilds can all miss the same blocks, on three coordinators.

| option | for | against |
|---|---|---|
| rendezvous hashing, and the worker takes requests for one place in turn (the first form) | no agreement is needed, and a disagreement costs only a second reading | it spreads at random: of 280 stretches on 54 workers, the busiest gets about twice the mean (calculated). That worker then also has most to scan |
| the same with a bound on each worker's load | even, if all see the same losses | machines are missed one by one, so a job and the healer would make different plans, and read the difference twice. Not built |
| **a claim in etcd, and each stretch to the worker with the fewest under way** | even, also among workers of unequal speed, and nothing is read twice | the others wait for up to 6 s if the claim's coordinator dies |

With a fifth of 20 simulated workers lost, and six jobs and the healer asking, each block is now read once, and no worker reads more than
one block above the mean, rounded up.

A job asks only for the blocks that it wants next. That would read a compressed file from its start once for each of its blocks, so a pass
takes in all blocks whose holders do not answer, also those that are lost while it runs.

## Another zstd

zstd promises that frames decode, not that it writes the same ones. Refusing such a block would have made `--cache` lose
data at an upgrade of the operating system. Not compressing caches would double the disk for text. Linking one zstd for ever
only moves the problem to the first security fix. So blocks and segments may be replaced by others with the same records.

The first guess was that only the dataset's document had to change. But a job that is taken over adopts runs and segments by
their names, and those would then mix two codings: the digests would not add up, and a segment's name would mean two things.
Giving way already makes all of a job's work void, so a job does that. A reader that waited for a segment also failed with
"stored anew" when its name changed, and now finds its rows again.

The test preloads a library that changes zstd's level. No second version of zstd was run.

## Documents

| option | against |
|---|---|
| in etcd, in pieces | 396 MB for 120 TB, written anew at each healing, in a store of a few GB and in every backup |
| one copy without holders on each coordinator | recoding and repairs change it too, and it needs the search for stand-ins to be used |
| **the very blob, on each coordinator** | three more writes for each change of a dataset's holders |

With the very blob, loading a document only has one more place to look. Epochs without a source are left out: they are
useless once all workers are lost, and can otherwise be shuffled again. That spares small jobs three more syncs on etcd's disks.

## Counts

On one busy machine, so nothing was timed. The deep bed has not been run with a cache.

| case | result |
|---|---|
| 40 gzip objects cached on 10 workers; one is killed beside three jobs, and the healer follows | it held 4 objects. 8 requests read them again, as 80 had loaded all: 1.0 times the lost share |
| 300 MB of files on 4 workers; the load is killed with 691 of 720 copies stored, and repeated | the other 29 were made, and no copy twice |
| 500 simulated mass losses | the first 100 found that a job could stand aside for ever for a cache's silent holder, though the source had changed. With the digests' check taken out, 14 of 100 seeds fail |

## What testers (models) found

A source first counted as gone once three workers had refused it. That was a guess: with the mount missing on nine workers
of ten the job failed, and every retry chose the same three. Now all are asked, unless they read other records.

A reader learns why a rebuild failed only if it asks while that is remembered. That was 3 s, which is just how long an export's
workers rest after a failure, so an export could miss it for two minutes and then fail without the file's name.

## Local files

Workers do not read local files unless `--cache` or `--in-place` says that they all see them. Machines may have different
files of equal size and time at one path, and a load would then take the wrong one unnoticed. But a file under a root is
remembered all the same, since what is read *again* is proved by its digests.

## Resuming after hours

A killed load kept its blocks for two minutes, which suits a script but no person. Keeping every failed load's name and space for hours would
break what the manual promises of small ones, and gain them nothing. So only a load that has sent 100 MB is *paused*, for six hours. Its entry
among the loads stays under a reserved id. Quotas, deletion and resuming already went by those entries, and only drains had to learn to ignore it.

## Many files at once

Reading the code for the target's load of 160,000 files showed two limits that no test on one machine could:

| limit | at 800 workers of 16 GB and 8 cores, calculated | now |
|---|---|---|
| a client had 256 units under way | 4% of the cores | as many as the workers take, up to a quarter of its open files |
| each unit reserved room for the largest record, 2 GB | at most 2 units on a worker, and none beside a large job, which may be waiting for that very block | 75 MB, and 12 units |

A unit that is refused is read once more with all the memory that it may have. It would have been quicker to tell a large record from bad input,
but every format words that in its own way, and a second reading costs little.

## Parquet

| who runs Arrow | against |
|---|---|
| the worker, started as `eshuf-arrow` | Every large worker would run on Arrow's own zstd and OpenSSL, with Parquet or without. Arrow's memory for a footer has no bound, so one team's file could end the worker |
| **a process for each unit** | A start for each unit, and a copy of each row through a socket |

Everything after the rows is the same code as for other formats.

## Measured with MinIO

These are of `python3 -m bench.faults.with_store` at `e23e73a`, on one machine of 32 cores that also runs the store, with files in memory.

| case | result | target |
|---|---|---|
| `one-job`, 6 GB on 8 workers of 1 GB, three runs: bytes sent | 2.93 to 2.96 | 3.1 |
| its time against a plain copy | 5.9, 4.1 and 4.0. In the last, the copy took 1.7 s, the load 1.1, the job 2.2 and the export 3.4 | 3 |
| `one-job`, 450 MB on 10 workers of 64 MB on a busy machine's disk: sent; written | 3.12; 2.06, and as much again in scratch files that were deleted in time | 3.1; 2.3 |
| `resume`, 1,000 files: read from the store before the kill; after it | 102%, with what was in flight; 2.4% | 15% after 90% |
| `tenth`, one of 10 machines: read again for each lost byte; the busiest reader against the mean | 1.00; 1.29 | 1.3 |
| `emptied`, 12 machines | the old epoch and a new one were right, and the source was read once | the same |
| `notice`, 4 of 12 machines with 3.6 GB in three copies | drained in 9 s beside six jobs, and nothing was lost | the same |

The export first sent 1.93 bytes for each. Its shards went to whoever was free, and were larger than the segments. With the consecutive segments of
waves, smaller shards, and each worker taking those that it holds, it sends 1.02. Those three were not measured apart. It is still the slowest step:
a shard's next part is not made while the last is sent.

The load of 160,000 files has not been timed on a quiet machine. On four cores of a busy one, 104,000 tiny files of 200 sources kept 87% of the cores
busy, and took twice as long as a plain download. The store used 74 CPU-seconds, the workers 33, the metadata hosts 35 and the clients 9.
