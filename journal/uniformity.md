# Showing that the order is uniform

## The problem

A biased shuffle passes every check of exactness, and a scatter plot of one run shows nothing for
four of our five biased schemes. So we needed tests that are known to fail on real mistakes, and
that never fail by chance in CI. The current results are in `docs/internals/uniformity.md`.

## The suite

One C++ class takes orders from anywhere: the key function, the biased schemes, a cluster, or Ray.
The threshold of 10^-6 and the seeds were written before the first run, and have not changed. Two
million orders at each of six sizes cost 19 CPU-seconds for seeds, 31 for steps between epochs, and
5 to 9 for a biased scheme, so CI runs the full counts.

- **Both tails, but only for the block table.** Equal packets are too even, so that test must be
  two-sided. The others are not: a chi-square with one degree of freedom is exactly 0 far more often
  than once in a million.
- **Exact moments.** The block table's statistic is summed over the runs, so a small error in its
  mean grows with them. At 64 records the textbook mean of 9 is really 9.14, which over two million
  runs is 49 standard deviations. A unit test checks the exact mean and variance by enumeration.
- **The obvious tests are the weak ones.** Record by position never saw one seed shared by all
  buckets, and saw equal packets and caps only where the records do not divide evenly. Relative
  order missed three of the five schemes. The joint positions and the distance of two records saw
  all five.

Trials of five that rejected, when only a share of the orders came from the scheme:

| share | 0.1% | 0.2% | 0.5% | 1% | 2% | 5% |
|---|---|---|---|---|---|---|
| equal packets | 0 | 5 | 5 | 5 | 5 | 5 |
| capped buckets | 0 | 3 | 5 | 5 | 5 | 5 |
| redraw on bytes | 0 | 0 | 0 | 5 | 5 | 5 |
| one local seed | 0 | 0 | 0 | 1 | 5 | 5 |
| shuffle buffer | 0 | 5 | 5 | 5 | 5 | 5 |

## Through a cluster

`bytes_spilled` above zero shows nothing here, because senders write every record to a sorted run
anyway. So the test has one record with five sixths of the bytes, which outgrows the memory of
whichever range draws it, and asks for more spill than the runs account for. The 2,000 jobs took 39 s.

## The audit

The audit has to know which record belongs at each position, without memory for each record.

| option | cost | |
|---|---|---|
| compute all keys again for each slice of the key space | no disk, but quadratic: 20,000 passes for 40 billion records | not built |
| trust the record numbers that segments store | one pass | not built: a folder has none, and it would check the engine against itself |
| merge sort of the numbers through a scratch file | 4 bytes a record on disk; 170 to 215 ns a record for the whole audit | chosen |

It compares digests, and so cannot name the first wrong position. That would take a hash for each
record in the scratch file, and the input's records, which a job's auditor does not have.

**Wrong guesses.**

- The first version made one table of input band by output band, as fine as the count allowed. We
  expected it to expose equal packets, and it did not: p = 0.33 at 8,192 records and 0.65 at 100,000.
  Four buckets pin only 9 of a 32-band table's 961 degrees of freedom. The audit now tests every
  scale from 4 bands up, and at the packets' own scale the statistic is 0. Packets that line up with
  no scale would be harder to see.
- We expected that to expose capped buckets as well. It does not: in a large run only about the
  square root of the records are redirected. That scheme takes many runs.

The single-run p-values were checked on 20,000 uniform orders of 1,000 records, the fewest that get
statistics. Four tests fell below 0.01 in 0.91 to 1.06% of them, and below 0.001 in 0.08 to 0.13%.
The fifth, a count, was conservative. The tail at 10^-6 itself was not measured.

## Ray Data

From its source we expected equal packets, which reach 16 of the 24 orders of four records. It
reached 2 (`0 2 1 3` 988 times, `2 0 3 1` 1,012 times). Its reducers share one seed, and its senders
use one seed both to shuffle a block and to deal the slices, which for two records cancel out.

## Which test sees which scheme

Five biased schemes, in `tests/uniformity/schemes.cc`, go through the same suite. A cell lists the
numbers of records at which the test rejects the scheme.

| test | equal packets | capped buckets | redraw on bytes | one seed for all buckets | shuffle buffer |
|---|---|---|---|---|---|
| chi-square over all *n*! orders (*n* ≤ 7) | all | all | all | 4–7 | all |
| record by position | 3, 5–7 | 3, 5, 7 | all | | all |
| joint positions of two records | all | all | all | 4–64 | all |
| distance of two records | all | all | all | 4–64 | all |
| relative order of all pairs | 3, 5–7 | | | | all |
| surviving neighbours | all | all | 3–7 | 4–6 | all |
| source block by output shard, two-sided (*n* = 64) | 64 | 64 | 64 | 64 | 64 |
| **smallest share that is seen** | 0.2% | 0.5% | 1% | 2% | 0.2% |

## Mixtures

A [mixture](../docs/mixtures.md) chooses its records with other AES keys than the one that orders them. So the
proof holds for whichever numbers are chosen. The suite runs on the numbers that the engine's
filter chooses with a holdout of 0.1, in 400,000 orders of each size: over seeds at a repeat of 2.5,
over epochs at 0.618, and over seeds for an epoch with exclusions that comes after a stopped one. No run has a rejection among its 58 tests.

One more test takes four records at a repeat of 0.6 for 50,000 seeds, and checks that each set of chosen
records comes in each of its orders equally often. It runs on the reference
implementation, which `eshuf shuffle` must
match on the first 300 seeds. It rejects a control that chooses records by their keys in the order.

## Ray Data

`tests/uniformity/ray_orders.py` gives Ray Data 2.54.0's `random_shuffle(seed=s)` the seeds 0 to
1,999, and `build/uniformity judge` tests the orders.

| records | input blocks | tests that reject | finding |
|---|---|---|---|
| 4 | 2 | 10 of 10 | only 2 of the 24 orders occur |
| 64 | 4 | 6 of 7 | in every run, each block gives each quarter of the output exactly 4 records |

Its `shuffle_task_spec.py` cuts each block into equal slices and gives every reducer the same seed:
two of the schemes above. This says that the order is not uniform. It does not say that a model
trained on it is worse.
