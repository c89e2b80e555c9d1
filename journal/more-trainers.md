# Hugging Face's Trainer, packed records and JAX

Each is built on the bookmark, and none may guess what a trainer does.

## The Trainer

It works out its place from its step: the epoch is the step divided by the steps of an epoch, and it reads and drops the rest. That is wrong once the ranks change, or epochs differ in length, as packed ones do.

| option | outcome |
|---|---|
| A dataset for the plain trainer | Accelerate divides it again, and a resume reads all that it skips. |
| A loader with a length, and counters rewritten as for Lightning | The length is asked for once, so a longer epoch would lose its end. |
| One stream for the whole run | Nothing could be saved or evaluated at an epoch's end. |
| **A loader without a length, and a callback that ends each epoch** | Chosen. The others were only argued, from the trainer's source. |

The trainer steps only after a full set of micro-batches, so a global batch is a whole step, which a rank cuts up. A resume from each step of a tiny Llama with dropout ends with the same weights.

Two traps were found in the source. A tokenizer's default collator adds an attention mask, and then packed records see each other, so rows of tokens bypass it. And a trainer that resumes from its last step takes one more, so the loader then gives nothing.

## Packing

The share of a row that is tokens, for 200,000 drawn lengths:

| lengths | in order, with no window | best fit among 64 | among 1,024 | **among the records of 512 rows** |
|---|---|---|---|---|
| log-normal around 490, rows of 2,048 | 79.6% | 96.7% | 99.7% | 99.8% |
| around 1,100 | 75.4% | 93.7% | 97.7% | 97.6% |
| uniform up to a row | 75.0% | 93.3% | 98.3% | 98.3% |
| around 90, rows of 32,768 | 99.7% | 20.9% | 83.5% | 99.8% |

So no one number of records suits all data. Records that are all just over half a row cannot be packed by any rule. Planning takes a CPU-second for 1.5 million records.

Rows are counted by reading the epoch once, on every rank. Packing as the run goes would save that read, but give no length for a schedule, and find a bad record only hours in.

## JAX

Its processes have a key-value service, so an adapter lets them compare their loops as PyTorch's ranks do. That passed with JAX 0.6.2 and 0.9.0, and Orbax 0.9.0 restored a bookmark's array.
The tests' JAX runs on Python 3.10. That release lacks possessive quantifiers, which the readers of CSV and of Parquet's pages used, and which no check of types sees.

## Reading Parquet

`bench.reading.chats` with 30,000 chats, in CPU-seconds, from one run of each on a busy machine:

| way | folder | cluster |
|---|---|---|
| `Batches` | 0.45 | 1.6 |
| one rank of 64 | 0.39 | 0.25 |
| `packed`, with its first read | 1.2 | 4.2 |
| the same through `EpochTrainer`, a row a step | 3.3 | 6.5 |
| `iter`, before and after | 13.1 and 1.5 | 13.0 and 2.6 |
| by index, before and after | 14.8 and 3.2 | 14.2 and 4.1 |
| `eshuf show`, 100 records | 0.38 | 0.2 |

We had expected one rank of 64 to be the worst gap, but that was `to_pylist`. Converting whole columns through `memoryview` is ten times as fast for lists, and 1.3 to 1.6 times for texts.

One rank of 64 still pays for most of a folder. With texts of 2.5 kB, a third of its time is Snappy on the pages with its rows, and a quarter the CRC of the whole row group.
Each page's header has the page's CRC, so the group's CRC can be combined from the headers, and only the decoded pages need a check. That was built: 6,100 to 6,400 rows a CPU-second became 8,100 to 8,300, in three runs each.
But it moves work into the interpreter, and showed no gain on the clock, so it was taken back. Texts of 250 bytes need every page, and the pages of a list do not say which rows they hold. More takes smaller pages and an index of them, which changes the shards.

## JAX's speed

`bench.reading.under_jax` has two processes read lines of 300 bytes from two workers, 256 each in a step. These are medians of three runs on a busy machine, with all on a few shared cores.

| way | 2,000 records: seconds | 4 million: CPU-seconds | seconds | first batch |
|---|---|---|---|---|
| records only | 0.06 | 4.3 | 3.7 | 0.22 |
| each batch as a global array | 0.11 | 7.7 | 5.4 | 0.26 |
| the second half, from a bookmark | 0.06 | 2.1 | 1.7 | 0.07 |

A resume costs what is left to read, and `to_array` takes 0.2 ms.
