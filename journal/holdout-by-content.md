# Holding out by content, and going on after an epoch

*`--after`, the file `_sources` and the `mixture` of `Client.epochs` were taken out before the release of 0.3.0. They came back later: see [changing-a-run](changing-a-run.md).*

## The problems

The first holdout went by a record's place. Removing one line of 100,000 put 950 of 959 validation records
into training, with exit status 0. The tests had varied seeds, epochs and repeats, but never the data.

A source's start was the epoch number times its repeat. That is right only while the repeat stays. With new
weights, all 10,044 records of an annealing phase were repeats, while 55% of the data was unseen.

## What a holdout by content costs

The draw is on a record's size and CRC-32, because a coded record has both in its head. So a compressed dataset
needs no decoding. For Parquet, the stored row itself became a function of the row's values. The other way was to
make a second form of each row at every job, for which workers would need the schema, the dictionaries, and
more time than the whole shuffle takes.

The goal was 1.1 times a plain job. The figures are CPU-seconds against the plain job that ran just before,
as medians of 11 rounds for the first design and 31 for the second. The machine had a load of 25 to 40 on 32
cores, and a run of 15 rounds differed from these by up to 0.08. `shuffle` had 4 threads, and the cluster 4 workers
of 1 GB. The made-up text is 600 MB and the prose 760 MB, both in lines of about 300 bytes, and the cluster
compresses both.

| `--holdout 0.01` | `shuffle`, made-up text | `shuffle`, prose | cluster, made-up text | cluster, prose |
|---|---|---|---|---|
| by content: the filter and the count each take every CRC | 1.14 | 1.14 | 1.09 | 1.17 |
| by content: the count hands the filter how the draws fell (chosen) | 1.08 | 1.09 | 1.09 | 1.02 |
| by position | 1.05 | 1.00 | 1.07 | 1.04 |

I had guessed that a second CRC would vanish beside the copying. A profile of `shuffle` showed 6.4% of all
samples in the two CRCs, and 3.7% in the one that is left.

The price is that the filter and the count now share the function from bytes to a side, as they always shared the
draws. The commit still proves that this function saw the loaded bytes, and that the output is what follows from
it. A wrong function is caught by the simulator's reference, the checker and the published outputs. A rebuild has no
count, so there the filter draws for itself, and must arrive at the committed checksum.

## What broke when bytes decide

- The bound on an epoch's records assumed independent draws. A million equal lines fall on one side, so a
  holdout of 0.05% may hold all of them. The bound now ignores a holdout by content. The test for this also found
  a fault in the pass that `shuffle` repeats when its estimate was far too low.
- The audit worked out the chosen numbers from the seed alone. Now it keeps a bit for each record in a scratch
  file. Without `--input` it takes those bits from a first pass over the epoch. That finds a record on the wrong
  side, and leaves it to the commit that none is missing.

## Matching sources by their contents

A source's fingerprint is a hash of the digest that its load takes anyway. The question was where a folder keeps it.

| place | why not |
|---|---|
| the manifest | A trainer's saved state names the manifest's hash, so every checkpoint of a mixture would stop fitting after the upgrade. |
| nowhere: work it out from the shards | A sample of 30% says nothing of the other records, and it would read the whole epoch. |
| a file in every folder | A plain epoch's files must not depend on how its input was divided. |
| a file `_sources` in a mixture's folder (chosen) | A plain folder then has no list of its sources. |

I first matched a plain folder by its count of records, and thought that harmless, since whole passes change no choice.
It is not: a source starts at the *highest* end of several epochs. A source that a mixture had taken up to 0.3, and that
had as many records as a plain folder, started at 2 and gave the same 30% again. A real source was missed when its
neighbour was gone.

| for a plain folder | verdict |
|---|---|
| refuse it | exact, but a plain first epoch is the most usual one to go on after |
| keep one fingerprint of the whole input in it | it cannot find one source among several, and older folders lack it |
| read it, undo the order, and search the running sums of the digest for each source | chosen |

That is exact but for one case, which no folder can tell: a part of an earlier source counts as consumed, as its records
were. A folder of 20 million records (2 GB, zstd) cost 12 CPU-seconds and stayed within `--memory 32MB`, in one run.

## Python adds up the starts itself

`Client.epochs` could pass `after` from job to job. But `keep_last` removes those jobs, and a run that resumes in
epoch 5 has none of them. So it asks for a dry run of each distinct mixture from epoch 0 on, and sends `consumed`.
Every rank gets the same request with no state. Starts that equal the usual ones are dropped, so a run whose
mixture never changes has the jobs and the manifests that it had before.
