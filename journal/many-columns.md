# Tables of many columns

## The problem

`shuffle` of Parquet with 200 columns was slower than Polars. It went through all columns for each row, so 200 decoders or encoders and their hash tables took turns in the processor's caches.

A shard's bytes must not change. Arrow ends a page only after a batch, and columns share nothing, so any order will do in which each column gets the same batches.

## What was tried

These are CPU-seconds for 0.27 GB, in single runs on a busy machine, where the old code took 7.3 to 8.2. Each row includes the reader's change from the second on.

| change | CPU-seconds | what then led the profile |
|---|---|---|
| The writer keeps a row group's rows, and encodes one column after another. | 6.6 | Fetching each value from its row. |
| The reader fills 128 rows column by column. | 5.6 | The same, with a fifth. A column's values lie on 2,000 pages of memory, and prefetching did not help. |
| The writer encodes 16 columns side by side instead. | 5.6 | The hash tables again. |
| It collects the values of a dozen columns together, and then encodes each alone. | 5.7 | Hashing texts, which still lay in the rows. |
| Short texts are copied beside each other while they are collected. | 4.2 | Nothing above a tenth. |

## Results

4.3 GB of the shape `wide` of `bench.first_epoch`, from files to files in memory, on 32 cores. The three took turns, and the files of the first two were equal.

| | seconds | CPU-seconds |
|---|---|---|
| before | 4.07, 4.65, 3.77 | 94, 103, 90 |
| after | 2.22, 2.89, 2.17 | 52, 69, 52 |
| Polars 1.44.2, with Snappy | 2.86, 3.03, 3.39 | 74, 74, 86 |

**Open.** One list, or one struct of several fields, sends a whole table the old way. So does `--where` for the reader.
