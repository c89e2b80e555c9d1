# Benchmarks of fleets as they come

## The problem

On 200 real machines a job took two to three times what the links allow, while every benchmark on one machine was near its limit. Those had equal
links and at most one fault. Before the exchange is rewritten, real processes on one machine must show that loss, and give one number to lower.

## The choices

| question | choice, and why |
|---|---|
| what a job is held against | The *ideal* of `bench/epoch/unsteady/ideal.py`. It follows from the plan of faults alone, so no engine can move it. A job without faults would not do, since a slow engine is slow there too. |
| what a destroyed machine loses | All that it had received. Its share of a cache counts only if that comes from a store, since a file is read again without a link. Copies that the healer makes do not count. |
| one cluster for all runs, or one each | One each, in namespaces that end with it. It costs a load each time, but every job is a first job, and no verdict on a worker carries over. |
| `checker/lab.py`, or a new network | A new one, with a router. On a bridge each pair of machines takes an entry in a table that all namespaces share. This was not tried. |
| fair queues | The test kernel has only `htb` and `tbf`. So `fair` lets requests and metadata pass the data, by port and address. It is not fair among flows, and needs a change if data ever flows towards the listening ports. |
| the small preset's memory | 96 MB. I began with 32, and each byte was read and written twice, with usual records too. So it was with 48, 64 and 80 MB, since a small worker's runs go to scratch files. The price is that a worker has room for its whole share. A run peaked at 3.7 GB, or 4.4 with a cache. |

The ideal counts only what links can receive. New machines have nothing of a stored dataset to send, so there `doubling` cannot come near it.

## Baselines

These are of commit 2659e9b4, which has the exchange of 0.5.0 with small fixes, on a virtual machine of 32 AMD EPYC cores. **Each is one run,** with seed 1, fair queues and a stored dataset unless the row
says otherwise. Two to four ran at once on cores of their own, or eight of the small preset. A star marks runs in which the cores waited for their host
for 4 to 10% of the time. Every committed epoch was read back. Bytes are for each byte of records.

| 48 workers, 11.5 GB | commit, s | ideal, s | ratio | sent | read | written | load, s |
|---|---|---|---|---|---|---|---|
| `steady` | 54.6 | 48.4 | 1.13 | 1.02 | 1.15 | 1.17 | 17.9 |
| `both` | 119 | 55.8 | 2.13 | 1.04 | 1.20 | 1.21 | 18.1 |
| `both --seeds 2` | 123 | 56.1 | 2.19 | 1.09 | 1.30 | 1.32 | 14.5 |
| `both --queues plain` | 132 | 55.8 | 2.37 | 1.06 | 1.15 | 1.16 | 15.1 |
| `mixed` * | 141 | 48.4 | 2.91 | 1.40 | 2.66 | 2.12 | 11.4 |
| `mixed --datasets cached` * | 172 | 48.4 | 3.56 | 1.59 | 4.52 | 3.31 | 2.7 |
| `borrowed` | 244 | 61.7 | 3.95 | 1.49 | 1.64 | 1.49 | 25.7 |
| `spot`, cached from a store * | 171 | 72.7 | 2.35 | 1.49 | 2.99 | 3.09 | 49.5, capped |
| **other sizes** | | | | | | | |
| `busy --workers 96 --mb-each 120`, on 12 cores | 59.4 | 24.5 | 2.43 | 1.07 | 1.13 | 1.14 | 25.0 |
| `steady --workers 60 --mb-each 100` | 22.7 | 20.3 | 1.12 | 1.03 | 1.12 | 1.14 | 20.4 |
| `lost`, likewise | 27.8 | 20.6 | 1.35 | 1.10 | 2.03 | 1.32 | 15.1 |
| `steady --sizes heavy --workers 16 --memory 64MB --mb-each 96 --mbit 25` | 51.8 | 28.8 | 1.80 | 1.16 | 2.63 | 2.52 | 4.0 |

Only the first row kept its caps after the commit. All copies existed 154 s after the submit, and the last byte came after 206 s. Another run of `borrowed` was stopped
without a result, 285 s after its start.

| `--preset small` | ratio | | ratio |
|---|---|---|---|
| `steady` *; with plain queues | 1.22; 1.21 | `busy` * | 1.28 |
| `stalls` * | 1.38 | `lost` * | 1.47 |
| `unequal` * | 1.73 | `spot` * | 1.63 |
| `both` *; with plain queues | 2.05; 1.85 | `replaced` * | no commit in 130 s |
| `mixed` * | 4.78 | `noticed` * | 1.63 |
| `borrowed` * | 4.46 | `doubling` * | 1.89 |

These also used the small preset:

- `steady --datasets cached-s3 --export` * took 1.75 times its links' limit. Of 104 s, the export took 61, where its links allow 20.
- With `--trainers 3 --kill-driver 0.6`, the slowest 1% of first batches took 1.9 s on `steady`, and 2.6 s on `lost:0.3`. Later batches took 0.5 and 1.0 s.

With workers of 32 MB on overloaded cores, `noticed` did not commit in 130 s. A job that ends within the 30 s of notice hardly feels it, so that fleet needs a long job.

Two older benchmarks cover the rest. In `bench.faults.slow_machine --dead 0 --slow 1 --readers 16 --read-share 1`, readers kept 54% of their rate beside 30 teams.
`bench.faults.healing --jobs 3000 --datasets 3000` took 5.4 s. Its worker comes back at once with an empty folder, and all its epochs are of one dataset, so it says little about a machine that stays away.

### The first epoch

Each row had all 32 cores, and is `bench.first_epoch --warmups 0`: seconds, as the median of three. The first four have 6 GB in MinIO, and the last two 1 GB in files.

| shape | load | job | export | floor | ratio (range) |
|---|---|---|---|---|---|
| `jsonl.zst` | 3.34 | 0.45 | 2.15 | 1.85 | 3.15 (3.11 to 3.20) |
| `jsonl.gz` | 3.18 | 0.46 | 2.21 | 1.97 | 2.99 (2.85 to 3.02) |
| `tokens` | 3.66 | 0.59 | 2.45 | 1.43 | 4.68 (4.66 to 4.78) |
| `parquet` | 4.63 | 0.49 | 3.28 | 2.83 | 2.87 (2.29 to 3.00) |
| `one.gz` | 10.6 | 0.15 | 0.40 | 2.60 | 4.07 (3.67 to 4.28) |
| `small-files` | 20.2 | 0.17 | 0.44 | 0.20 | 103 (99 to 148) |

In `bench.epoch.large_workers`, each of two workers shuffled 3.7 GB/s (3.0 to 3.8), half of it by socket, for 3.3 CPU-seconds a GB, perhaps beside the deletion of the epoch before. A lone worker, which uses no socket, shuffled
8.5 GB/s (8.2 to 8.8) for 2.8. No setting makes a worker send all its bytes by socket, or use the pieces of a larger job, so that case has no benchmark.
