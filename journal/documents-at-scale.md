# Documents and surveys of millions of blocks

## The problem

A dataset of 120 TB has 3.6 million blocks, and one of 1 PB has 30 million. At 110 bytes a block the document had 396 MB,
and would have passed protobuf's 2 GiB at about 650 TB. `full_job --gb-each 150` had not loaded after eight minutes, most
of which went into parsing the names that workers listed: the healer surveyed the whole upload again whenever it changed.

## Surveys

| option | |
|---|---|
| a name, a size and a CRC for each copy, sorted at the end | as it was |
| one sum for each worker, or for each bucket of its names, and a list only where it differs | not built. During a load nearly every sum differs. A copy would also count because it is listed, and no longer because it was seen, which goes wrong where two documents list one blob |
| a hash of 8 bytes for each copy, into a table of 20 bytes a blob | chosen. A survey means what it meant. Strays are named in a second call, and only before a deletion |

The healer also rests between two looks at an upload, for 20 µs a block, unless something is amiss or the workers change.

## Documents

| option | |
|---|---|
| a root and parts, of which healing writes those that changed | not built. A worker's blocks are spread over the whole dataset, so its loss changes nearly every part. Deleting, searching, shelves and backups all rest on a document being one blob |
| larger blocks | not tried. They would divide every cost here, but loaders' buffers and the sizes of tasks follow from them |
| columns, in sheets of 65,536 blocks, with the holders in a table of their own | chosen. A block is read in place, and a change of holders shares the other table with the document before |

A block that the columns do not describe whole is kept as a message beside them, so that no field is dropped. That was the
objection to flat arrays in [coordinator-heap](coordinator-heap.md). The simulated blocks had digests of zero, which columns would have
stored for nothing, so they now have random ones.

## What each step gained

`full_job`, 12 TB on 800 workers, in the coordinator's CPU-seconds. These are single runs on a busy machine, and other changes came between them,
so differences of under a half mean little.

| | before | hashes | and columns |
|---|---|---|---|
| the load | 14.0 | 17.5 | 8.2 |
| the first check, with the deletion of the load's lists | 14.4 | 3.8 | 1.6 |
| a job with a worker killed | 71.8 | 38.9 | 9.8 |
| the greatest heap | 1.0 GB | 841 MB | 250 MB |
| the document | 39.3 MB | 39.3 MB | 16.5 MB |

| 120 TB on 800 workers | hashes | and columns |
|---|---|---|
| the load: CPU-seconds; heap; longest stall of the loop | 106; 2.9 GB; 0.37 s | 61; 1.2 GB; 0.02 s |
| the first check, which took 125 CPU-seconds in 0.3.0 | 18.8; 2.2 GB; 0.01 s | 19.1; 0.9 GB; 0.03 s |

So the check misses its aim of 10 CPU-seconds, and at this size the columns did not shorten it. It is three surveys: a look, the deletion of
the load's lists, and a look after that. One offloaded call took 5.3 s, probably `PlanHealing`, which allocates several vectors for each block.

## What failed, and what was left

[A later entry](a-petabyte.md) goes on from here.

- A small document was at first sent in five pieces. Each costs a worker a call to its disk, and a load beside a slow disk failed. Pieces that fit one frame are now joined.
- **1 PB is not shown.** `full_job --workers 4000 --gb-each 250` was stopped after 35 minutes, still in its load and at 18 GB. Half of the samples were in `malloc`, whose one heap the
  coordinator shares with all stand-ins.
- A load costs an HMAC for each copy, and each part's grant one for each worker, on the event loop.
- `PlanHealing` and `PlanDeletions` are each one offloaded call, and to cancel one holds up the loop until it ends.
- The rule for a commit's copies still visits every block of the job's datasets.
- In the job of 120 TB the coordinator's loop once stood still for 6.0 s, on a busy machine, where its lease lasts 4 s. That was not profiled.
