# Loading and healing a petabyte

## The problem

[With documents in columns](documents-at-scale.md), 1 PB on 4,000 workers had still not loaded after 35 minutes, and the healer's check of 120 TB missed its aim of 10 CPU-seconds.
Nobody had measured healing at such sizes. All figures here are of `full_job`, so they leave out system calls and etcd. They are single runs on a
busy machine, where the same step varies by half, and most were taken under a sampling profiler.

## Surveys

Each survey put every block into a table, and each user of it then built several vectors for every block: about 2 µs a block in all.

| option | |
|---|---|
| keep the table between surveys, and ask only workers whose summary has changed | not built. It holds 20 bytes a block for ever, and a copy would count without having been read |
| workers send one sum, and their marks only if it differs | not built. It saves 8 bytes a copy on the wire, but a differing worker would read all its blobs twice |
| workers send marks as before, and the coordinator compares their number and sum | chosen. A survey proves what it proved, and workers are unchanged |
| without the table: compare the differing workers in batches | not built. It saves 600 MB for a moment at 1 PB, for six more passes over the document |

The step that made it pay was to see that every verdict depends only on who is listed and who has the blob. Blocks lie on eight fixed sets for each machine, so 30 million
blocks are 32,000 cases. A document adds up its sets once. The old table is built only once a worker differs, and only the blocks in which it differs are kept.
Single blobs, such as documents and keys, always go through a table, since two records may list one with different holders.

## What each change gained

| 120 TB, CPU-seconds (on the event loop) | workers | before | after |
|---|---|---|---|
| the load: sign an upload's workers once, keep the HMAC's key, parse lists in pieces | 4,000 | 224 (173) | 116 (84) |
| the same: sums by set, and a simulated etcd that counts without listing | 4,000 | 116 (84) | 93 (36) |
| the first check: sums by set | 800 | 13.4 | 6.3 |
| a coordinator's restart: the same | 800 | 13.9 | 3.2 |
| healing one worker: the same | 800 | 37.5 | 8.1 |
| healing a tenth: the same | 800 | 102 (60) | 69 (54) |
| the same: eight blocks in a call, which share their change of holders; names written without padding code | 800 | 69 (54) | 29 (16) |
| the same: sets side by side in memory, and no bid asked of a worker that cannot win | 800 | 29 (16) | 25 (13) |
| evening out a new tenth: those, and no second try where a smaller block could not move | 800 | 140 (118) | 81 (60) |

The links need about 42 s to heal a tenth, so with a call for each block the coordinator's loop was the limit. The longest stall in that step fell from 1.7 s to 0.06 s.

Three changes were for memory. A shelf is written frame by frame. A document that is fetched shares its tables of blocks with the version before. And the healer's
look at a large upload takes turns with the join, and ends once that is done: with both at once, the heap reached 4.1 GB at 1 PB, and now 2.1 GB.

When a large job ended, thousands of waiting copies went on in one turn. Pacing them took that stall from 0.47 s to 0.23 s on 4,000 workers.

## Where it stands

At commit 4d465094, `full_job --workers 4000 --gb-each 250 --no-faults --upkeep` gave the first four columns of figures. The last is of `--gb-each 150` on 800 workers, just before that commit.

| step | 1 PB: CPU-seconds | on the loop | longest stall | heap | 120 TB: CPU-seconds |
|---|---|---|---|---|---|
| ten idle seconds | 1.0 | 1.0 | 0.02 s | 18 MB | 0.3 |
| the load | 402 | 60 | 0.06 s | 2.1 GB | 35 |
| the first check | 66 | 15 | 0.04 s | 2.1 GB | 5.5 |
| deleting a failed load | 87 | 34 | 0.62 s | 2.1 GB | 20 |
| the job | 309 | 293 | 0.31 s | 2.8 GB | 34 |
| making spares | 59 | 50 | 0.27 s | 2.0 GB | 4.8 |
| the coordinator's restart | 39 | 16 | 0.28 s | 1.9 GB | 3.1 |
| healing one worker | 68 | 24 | 0.26 s | 2.4 GB | 9.3 |
| healing a tenth | see below | | | | 45 |
| evening out a new tenth | not reached | | | | 83 |
| removing the dataset, whose epoch stays | not reached | | | | 1.7 |

The run was stopped after about ten minutes of healing a tenth, when the whole simulation had grown to 30 GB. It was then adding up a new document's sets.
Those deletions took 400,000 strays in a pass. With 150,000, their stall at 120 TB fell from 0.51 s to 0.15 s, and 1 PB was not run again.
On 4,000 workers, the first check of 120 TB takes 10.3 CPU-seconds, and took 22.5.

## Whose 30 GB it was

The same run with `--loaded`, at c431aea9, was given up to 40 GB, and counted what the simulator itself holds. Healing a tenth then finished.

| healing a tenth | 120 TB on 800, without an epoch | 1 PB on 4,000 |
|---|---|---|
| simulated seconds, with 15 of grace | 42 | 186 |
| the coordinator's CPU-seconds (on the loop) | 27 (13) | 480 (201) |
| its longest stall | 0.04 s | 0.45 s |
| its heap | 0.28 GB | 2.6 GB |
| the whole simulation before the step, and at its peak | 1.9 and 3.5 GB | 15 and 31 GB |
| of that, versions of documents that the stand-ins never free | 0.9 GB | 10 GB |

So the memory was the simulator's. The coordinator's limit is its loop: at 1 PB that needs about as long as the simulated seconds, which leave it out.
The loss of 401 workers at once took all copies of 30,749 blocks and segments, as [is to be expected](few-sets-of-holders.md) beyond two machines.
The same run measured the smaller passes of deletion, whose stall at 1 PB is now 0.12 s.

## Wrong guesses

- The HMACs were thought to be the load's cost on the loop. Those of receipts were already off it, and are a fifth of the rest.
- Part of the load's cost was the simulator's. Its etcd listed all parts in order to count them, three times for each seal, and the heap of 1.2 GB was mostly the files on the simulated shelf.
- The stand-ins listed their blobs in no time. A real worker reads the end of each. At an assumed 100 µs a blob, asking 32 workers at a time takes 280 s for 1 PB. So up to several
  hundred are now asked at once, and a large job counts its datasets' copies when it begins.
- Asking so many at once made a stall of 0.9 s, since all the answers that had waited for the table were looked up in one turn.
- Trouble that `full_job` never shows was found by reading: [the healer named every block that a load had sent](bugs/memory/strays-of-a-large-load.md), and a single part was refused above 43 TB.

## What is left

- Each change of holders saves the whole document, of 1.4 GB for 1 PB, to three workers and all shelves. A document of changes beside it would be a new stored format.
- One lost worker causes about nine surveys of each dataset and epoch. They are cheap for the coordinator, but each has the workers read the end of every blob.
- Each seal still costs the loop time for every worker, and each first grant lists them all.
- Evening out gives a slow worker its full share. A worker's score fades within a minute once it has no tasks, so to skip suspects would only delay that.
- Evening out reads every block on the loop, in short steps, and moves one in a call.
- A worker's very first heartbeat regroups all machines, which adds up to about 8 CPU-seconds for 4,000 new workers.
- A repeated load that repairs, and a restore from before a join, each read the whole document once for every part.
- An epoch's document is still rewritten in one offloaded call. To cancel one holds up the loop, and the longest while spares were made took 2.6 s at 1 PB.
- The heap counts what is allocated. What the allocator keeps beyond that in a real coordinator is not measured.
