# One command for one epoch

## The problem

From store to store, a load, a job and an export took 3 times as long as a plain copy, and 1.75 times the limit of capped links. Each step was tuned for
many epochs: the load codes every record, and the job [deals](dealing-segments.md) its segments for trainers.

## The command

`shuffle --cluster` lists and judges its inputs with the local command's code, and settles a mixture with it too. The job then gets a recipe. Passing the flags on to
the coordinator would have been shorter, but sources would go by datasets' names, and `--after` could not name a folder.

It keeps no state of its own. A dataset's name is a hash of the output's path, and one of every file's path, size and version, and a run's name one of the request.
A local file's change time counts too, since `cp -p` keeps the other. So a second run trusts a dataset that it finds, and does not read the input to compare it.

## Plain records

Coding costs about 8 CPU-seconds for a GB of text, and saves 60% of two writes and two reads. By my calculation it pays if a disk writes less than about 150 MB/s
for each core. **That threshold was not measured on slow disks.** So the command asks for the disks' room and speed, which workers measure once with 32 MiB. A compressed file is taken to
grow eightfold. If that was too little, the load is given up and repeated with coding.

A load that fills the disks waits two minutes for room. My first guard counted the bytes that were reported, and never fired: a small worker was full before its first report.

Links play no part in the choice, since frames are compressed on the wire. But `FramePacker` did that whenever cores were idle, also on links that carry more than the cores
can pack. It now leaves frames plain for a tenth of a second now and then, and stays so while that keeps up.

These are seconds of `bench.epoch.unsteady --datasets cached-s3 --export --one-command --corpus prose.txt --shards 64` on 32 cores, in three rounds:

| records | 4 workers, 2.4 GB, links that never bind | 8 workers, 0.48 GB, 80 Mbit/s |
|---|---|---|
| coded | 4.97, 4.00, 4.63 | 20.3, 19.0, 18.9 |
| plain, and packed whenever cores are idle | 3.49, 3.70, 4.58 | |
| plain, with trials | 3.03, 2.92, 3.62 | 20.0, 22.0, 20.3 |

So plain records cost 7% where links bind.

## Shards on one worker

Dealt segments put each shard on many workers, so an export sent nearly every byte to its writer first, behind the holder's own uploads. Holders could upload their own parts. But a part has at least 5 MiB,
where these segments have 1 to 3 MB, and parts do nothing for compressed shards or for folders. A job `--for-export` is simply not dealt: each order task keeps one stretch.

These are times the links' limit, for random bytes with `--preset small`, in one run each on a busy machine. Without it, the 16 workers took 1.76 for 16 shards, and 1.66 for 100.

| shards | 16 | 100 | 24 | 4 |
|---|---|---|---|---|
| `steady` | 1.10 | 1.18 | 1.46 | 2.23 |

**Open.** A shard still has one writer, so few shards leave links idle. Only uploads in parts would help there. `unequal` took 1.75 with 100 shards.
With the exchange that splits tasks, and the load that deals by speed, `steady` took 1.25, `unequal` 1.51, `both` 1.40, `lost` 1.29 and `spot` 1.20.

## Results

This is `bench.first_epoch --runs 1 --warmups 0` on 32 cores, three times, with 6 GB in MinIO: the median, and the range.

| shape | seconds | floor | ratio | ratio of the three commands, [earlier](unsteady-benchmarks.md) | target |
|---|---|---|---|---|---|
| `jsonl.zst` | 4.79 (4.57 to 5.05) | 2.11 | 2.27 (2.16 to 2.36) | 3.15 | 1.6 |
| `jsonl.gz` | 4.36 (4.21 to 5.84) | 3.01 | 1.94 (1.36 to 2.16) | 2.99 | 1.6 |
| `tokens` | 4.76 (4.30 to 5.36) | 1.71 | 2.80 (2.51 to 3.14) | 4.68 | 2 |
| `parquet` | 6.20 (6.15 to 8.28) | 3.75 | 1.69 (1.64 to 2.12) | 2.87 | 2 |

In the same rounds the three commands took 6.08 s for `jsonl.zst` (5.99 to 6.16), or 2.92 times the floor. The host was not quiet, which slowed the floors most. Against the earlier
floors the ratios are 2.6, 2.2, 3.3 and 2.2, so **no target is shown to be met**.

For `jsonl.zst`, all processes use 19 CPU-seconds a GB, where the floor uses 10. Cores are three quarters busy, so overlapping the steps could gain a quarter at most, and I did not build it.
In a profile on a busy machine, clearing fresh pages took 11% of all time, and eshuf's side of the signed SHA-256 under 4%.

## Fewer passes over memory

A plain block was read four times after its decoding: for its digest, its CRC, the write, and its pages' CRCs. Now each 256 KiB go through those while they are in the cache, and the
CRC is the pages' last. A shard's writer likewise sums, spools and hashes in such steps. Old and new took turns on 32 quiet cores. The two changes were not timed apart.

| shape | floor | before | after | ratio | CPU-seconds a GB: floor, before, after |
|---|---|---|---|---|---|
| `jsonl.zst` | 1.74, 1.78, 1.74 | 3.86, 3.87, 3.94 | 3.75, 3.66, 3.80 | 2.15 | 9.0, 15.9, 15.2 |
| `tokens` | 1.31, 1.38 | 4.13, 3.97 | 3.72, 3.77 | 2.78 | 6.6, 15.8, 14.6 |

**Both targets are still missed, and closing gaps will not meet them.** With all cores busy throughout, 15.2 CPU-seconds a GB would be 1.6 times the floor, and 14.6 would be 2.0 times.
The local command, which has no blocks, exchange or segments, takes 1.43 times. This is where a slower run of `jsonl.zst` spent its 5.2 s before the changes:

| share of 32 cores | use |
|---|---|
| 28% | Idle. Nearly all cores wait for 0.2 s at the start, 0.25 s around the seal, 0.1 s after the commit, and 0.35 s while the coordinator finishes the folder. None of it is a poll. |
| 20% | MinIO, which also checks the signed SHA-256. |
| 22% | The kernel for eshuf: 6% writes blocks and segments, 4% reads them, and most of the rest is sockets. |
| 10% | zstd. |
| 17% | Copies, checksums, SHA-256 and all of eshuf's own code. |
| 3% | etcd. |

**Not built.** Partitioning during the load would save a block's write and read, about 5%, but a job would then begin without its dataset. An export cannot begin before the commit.
Unsigned parts would save 6%, but the benchmark's store has no TLS, and there the signature is all that guards the bytes.

## Against Spark on 8 machines: the question, before the run

Is a first epoch, load included, now twice as fast as Spark on 8 real machines? One machine cannot say, since Spark pays for its network there.

No. 8 machines of 4 cores had 30 GB of prose, 2 GB of memory each and no caps, with c79496ce. After a warm-up, a cache's load and job took 23.5 and 22.5 s, and files in place 13.4 and 13.6 s.
Spark took 23.1 s in the one turn that ended before I gave the machines back, with 16 partitions a core. So a cache only equals Spark, and files in place are 1.7 times as fast. The cause was not measured.
