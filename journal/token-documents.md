# Documents of tokens, and packed sequences

*This work was taken out before the release of 0.3.0, and came back after it. The last sections say what changed then.*

## The problem

Tried for pre-training, eshuf lost to Megatron's own index. Batches counted documents, so a rank got between 7 thousand and 1.3
million tokens a step, and packing them in the loader would have cut 31% of the tokens. Weights of 60/30/10 on text gave 63/26/11%
of the tokens. An epoch of token documents is already one stream in uniform order, so packing can be a way of reading, and the
engine did not change.

## What the writers really write

This is from their sources: nanoGPT's `data/openwebtext/prepare.py`, llm.c's `dev/data/fineweb.py` and `data_common.py`, OLMo's
`prepare_memmap_dataset.py`, Dolma's `memmap_writer.py`, and Megatron's `indexed_dataset.py` and `preprocess_data.py`. None of those
programs was run. The tests write the layouts themselves, and compare each shard's `.idx` with one made from the layout.

| writer | what we had not expected |
|---|---|
| OLMo, Dolma | Their `.npy` files have no NumPy header, so the content decides. Dolma puts a `.csv.gz` beside each. |
| llm.c | EOS comes before a document, and files are cut at 100 million tokens, so no file ends with EOS. |
| Megatron | EOD is appended only with `--append-eod`. An empty text makes a document of no sequences. Vocabularies from 65,500 on are `int32`. |

For llm.c there were three ways. Joining documents across files would make a record depend on its neighbour file, which parts and
in-place blocks cannot have. Appending an EOS would change a record's bytes, and hide a download that was cut short. So such files
are refused, and the message names `:drop-remainder`, which `fixed` already had. It costs one partial document in each file.

A wrong type mostly shows as a file that does not end with EOS. Not so for EOS 0, which is also the upper half of a 32-bit token:
every token would be a document. So the first 64 KiB are looked at, and refused only if they also hold a 32-bit EOS or the remainder
is dropped. A first rule for the other direction, that most pairs of tokens must be above 2^20, missed a skewed vocabulary in a test.
One in eight is enough, since a true id never is.

## Megatron: by its index, not by EOS

The cheap design infers EOS from the last token, and reads the file as `tokens`. Records then delimit themselves, and nothing else
needs the index. It was rejected on paper. It refuses files without `--append-eod`, which is the default, and it tears a document
that holds the EOD id, as source code about tokenizers does. So `megatron` is a format of its own, and the index goes with the file to
whoever reads it. It is confined to a team's roots as the file is.

A reader that begins within a file bisects the index. Checking the whole index first would have been simpler, but then the client
reads 1% of a dataset that otherwise only workers read. The danger of bisecting is that one zeroed offset sends two neighbouring
readers to different documents, and the ones between are silently lost. So each reader searches for its end as well, and must arrive
exactly there. A bisection is monotone in its target even on unsorted data, so the readers' ranges tile and every entry is checked.

A document's sequences become one. Keeping them would need lengths inside the record, and shards would no longer be plain tokens.

## How a rank gets its tokens

| way | why not |
|---|---|
| whole documents, by `records` | A rank needs every document's size to find its place. That is 4 bytes in 2,000, so with 500 ranks as much as its own data. |
| a `Range` of a shard for each slice | A slice of 16 × 2,048 tokens is 64 kB, so 100 million tokens a second are 3,000 requests a second. It also cannot tell where Megatron's documents begin. |
| **strided tokens from the segment's holder** | Chosen. One request brings about 4 MB. |

Those two were judged by this arithmetic and not built. The chosen way counts tokens where `records` counts positions, so Python's
listing, windows and failover serve both. Beginnings go as a bit for each token and not as a list. That costs a sixteenth more bytes,
but the body's length is known before a row is read, and the worker keeps nothing between pieces.

`Sequences` offers `Batches` the four members that it used of an epoch, so ranks, tails and states have no second implementation.
Inputs and labels could be two views of one array. They are copies, because `labels[mask] = -100` would change the inputs.

## A wrong guess about threads

At b5e7584e, four threads each read, checked and scanned a folder's blocks, since all three release the interpreter's lock. That gave
450 to 530 million tokens a second to a process that reads everything, but 43 to 64 to one rank of eight. Each small call handed the
lock to another thread. Million tokens for each CPU-second of that rank, one run each on a busy machine:

| | 4 threads | 2 | 1 |
|---|---|---|---|
| threads do everything | 40 | | 128 |
| threads only read, and the consumer checks | 117 | 128 | 131 |
| the same with `os.pread` | 121 | 166 | 179 |

We kept two threads for a disk and eight for S3. `pread` was left out, since it may return short on some mounts.

## Locating sequences

A segment's table finds rows by position, so the coordinator bisects it for the two ends of a range of tokens, and then reads the
rows between. A range takes one request for each 16,384 documents.

## When it came back

- **The `.idx` of an export** was committed before the writer looked for its claim, and a repeated export checked only its size. Now it
  gets its name in the same step as its shard, and a repeat checks every entry. At first it compared them only with each
  other and with the marks of `_index`. A tester (a model) put another epoch's `.idx` beside a small shard: `verify` passed, and readers gave torn
  documents. So `_index` now has a CRC of each shard's sizes, and Python reads all of a shard's lengths, 4 bytes a document, to check it.
- **DataTrove's `.ds.index`** passed for documents under the EOS 0, as that tester found. The check of names that `fixed` has now applies too.
- **Advice that tore tokens.** `fixed:2049`, a row counted in tokens, was told to add `:drop-remainder`, which then cut every other row
  within a token. So were streams whose type was in doubt. The flag is now named only where the size or the type can be right.
- **Dictionaries that a small worker borrows** came after this work. Tokens and records now share the one body that makes a piece in
  several passes.

## The source of each token

| way | why not |
|---|---|
| `locate` for each batch | Every rank would ask a coordinator at every step, and the coordinator reads the rows itself. |
| a source in each record | Shards would no longer be plain tokens. |
| a number beside each token | Eight bytes for a token of two. |
| **a second read of the same positions, which gives only numbers** | Chosen. It costs 12 bytes for each part of a document, and decodes nothing. |

These were judged by arithmetic, and only the last was built. The client turns numbers into sources, so a worker needs to know nothing
of mixtures. A folder holds no numbers, and so cannot tell.

*The commit b5e7584e is not in the history. It was joined into 1b4e970, which has the code that was kept.*
