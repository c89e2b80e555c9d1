# Feeding trainers by position

**Partly superseded** by [a-stated-place](a-stated-place.md). Loaders and datasets no longer have a state.

## The problem

Ranks with unequal batch counts hang, and a checkpoint should resume on another number of ranks with
the same global batches. Giving each rank its own shards does neither: the batches would depend on
the number of ranks. So a global batch is a stretch of positions, a rank's share is evenly spaced
runs of them (`Runs`), and the whole state is one number. Shards by rank were not built or measured.

## State and loader workers

A loader worker has a copy of the dataset and reads ahead, so neither it nor the original knows what
the loop has consumed. `EpochLoader` counts in the loop's process, which makes its state portable.

Reading torchdata 0.11 showed a trap. Given a state saved after the loop ended, `StatefulDataLoader`
loads it into workers, sees that it is finished, and starts new workers from the untouched dataset.
That would train the epoch twice. The dataset therefore keeps its start in shared memory, where a
worker that loads a final state can move it. A second shared number lets `state_dict()` refuse to
answer when a plain `DataLoader`'s workers have done the reading; it would have said 0.

## Speed

`bench/trainers.py`: 1.26 GB, 16 workers, medians of three (lowest to highest). The machine's load
average was 80 to 250 on 32 cores throughout, so wall times differ more between runs than between
versions.

| one process, from a cluster | million records a second | its CPU seconds |
|---|---|---|
| records cut in the fetching threads, a listing for each window (1baf273) | 1.06 (1.05 to 1.25) | 4.9 (4.2 to 5.0) |
| the same, in an earlier set | 0.78 (0.71 to 1.04) | not recorded |
| records cut by the consumer | 1.25 (0.85 to 1.50) | 3.7 (3.4 to 4.2) |
| the same under `nice -15`, which was meant to escape the load and did not | 0.83 (0.79 to 0.93) | 3.4 (3.1 to 3.6) |
| and a listing reused for a minute (55c2d6d) | 1.37 (0.99 to 1.41) | 3.9 (3.7 to 4.7) |
| the same, four minutes later | 0.84 (0.83 to 0.89) | 3.3 (3.2 to 3.4) |

Lazy cutting was kept for its CPU time. Reusing a listing shows no gain through this noise; it was
kept because it takes a round trip to a coordinator out of the training loop.

Nearly half of the reader's CPU time is the kernel's, with about one page fault for each page
received. The guess that smaller requests would let the allocator reuse memory was wrong (two runs
each, without the benchmark's own CRC):

| request, window | million records a second | page faults | peak RSS, MiB |
|---|---|---|---|
| 4 MiB, 16 MiB (kept) | 1.11, 0.90 | 155,000, 260,000 | 236, 210 |
| 1 MiB, 16 MiB | 0.68, 0.68 | 318,000, 307,000 | 104, 104 |
| 1 MiB, 8 MiB | 0.69, 0.80 | 221,000, 219,000 | 78, 78 |
| 0.5 MiB, 8 MiB | 0.59, 0.62 | 144,000, 147,000 | 51, 48 |

A pool of receive buffers is the next thing to try.

## Smaller decisions

- **Holders are drawn with `SystemRandom`.** Trainers seed `random` alike on all ranks, so with it all
  ranks would pick the same worker, and the reader's draws would disturb the trainer's.
- **Parquet went through the pipe as one stored gzip member,** while `eshuf-parquet` existed. With plain
  lines, a converter that was killed closed the pipe, and eshuf would have committed the lines so far.
- **S3 is botocore, as an extra.** Signing by hand is short, but trainers' machines get credentials
  from roles and profiles.
- **A test that flips bits all over `_index`** found that a damaged frame offset became a read of
  negative length. The offsets are now checked when they are loaded.

## A pattern that comes to match more

`Client.epochs("web-*", range(3))` gave 10, 111 and 111 records when a second dataset was added during epoch 0, and ranks
that submitted on either side of that trained on different epochs. A run now resolves its pattern once, by a dry run.

| way for ranks to agree | verdict |
|---|---|
| the cluster keeps a pattern's first match | No: whoever submits again on purpose would silently get the old job. |
| a collective that compares the jobs | No: it hangs if only some ranks call, as for validation. |
| the first preview wins, in the store of `torch.distributed` | Chosen. Nobody waits, and nothing fails. |

Only the last was built. Ranks that have no process group when they submit are still on their own.
