# Progress only grows

## The problem

A finished segment had one copy until the commit. So the end of a job was a race: all segments had to exist, and all their holders had to say where the shards end,
between two losses. With a loss every 3 s and 2.5 s to notice one, some holder is dead and not yet missed five sixths of the time. Each try began the cuts anew.

## The design

- **Cuts are kept.** The same cells have the same records, so after a loss only the new segments' holders are asked.
- **A segment is made again only when all its holders are gone.**
- **Once losses recur, each worker copies its segments, one at a time.** One stream takes little of a link that is full of pulls and most of an idle one, so nothing has to measure idleness.
  "Recur" is the healer's test, two losses within a minute. One loss starts no copies, and the commit waits for none.
- **A worker with notice hands on its segments,** and its node may stop once the job has no task and no last copy there. The job then counts no copy on it, so the drain need not wait for the commit.

A share takes its holder a whole pass to send, and its heirs a small part of one to make again. So the copies do not make a loss cheap. They only bound the race.

## What it gains

`unsteady --workers 10 --seconds 15 --limit 12`, on a cache, three seeds, in seconds. The ideal is about 15, and a job is given up at 180.

| a loss every | before | after |
|---|---|---|
| 10 s | 60, 54, 39 | 84, 53, 40 |
| 7 s | never, never, never | 105, never, never |

That is with an exchange that reads the whole input for each loss, and gives all lost cells to the one machine that has just joined.
With the exchange that reads only the wanted records, on 16 workers and with an ideal of 12 to 13 s, two seeds:

| a loss every | without second copies | with them |
|---|---|---|
| 5 s | 15.3, 19.1 | 15.4, 19.2 |
| 3 s | not in 144 s (one seed) | not in 144 s (one seed) |

So the copies gain nothing there. At 3 s the job never gets as far as finished segments: its links are mostly idle while it waits for lost blocks to be read from the source.
One such pass took 16 s, because it waited for readers that had vanished. A pass now gives a reader up once it is missed, and took 3 to 8 s in the same kind of run.

## Why jobs still stood still

A log of the open waves and the tasks, once a second, showed three causes. The guess that waves wait for lost blocks was only part of the first.

1. **Searches waited for the machine that had just vanished.** A lost block is sought three times before it is read from its source, and each search waited until all workers had answered or been missed.
   With a loss every 3 s there nearly always is such a worker, so a block could stay away for 5 s and more. For a dataset with a source, these searches now leave out a worker that is probably gone.
2. **Senders paced runs that nobody would pull.** A wave that closed for a lost block opened again as if new, although most tasks had most of its pieces. Such a run stays unsent, and each further one waited 2.5 s.
   The driver now remembers what was made for as long as any task lacks the wave.
3. **That wait began anew for each run.** After a takeover, seed 696 of `simulate` made one run every 2.5 s with 40 waves open. It showed once the second was fixed. A sender now waits once, until something is acknowledged.

Seconds in `unsteady`, one figure for each seed. Runs in churn are chaotic, so only large gaps mean anything.

| fleet | ideal | before | the first alone | the second alone | both | all three |
|---|---|---|---|---|---|---|
| `spot`, 12 workers of 32 MB, 15 s | 19.7 | 72, 92, 82 | 90 | 40 | 37, 36, 45 | 44, 39, 40 |
| `replaced:8`, the same | 14.5 | 36, 48, 40 | | | 38, 39, 23 | 55, 48, 23 |
| `replaced:3`, 12 workers, 8 s, given up at 96 | 8.1 | never, never | 15, 41 | never, never | 17, 40, never | 66, 40, 57 |
| `replaced:3`, 16 workers, 12 s, given up at 120 or 144 | 13.2 | never | | | never, 62 | never, 61 |

The last column also has the fix for [vanished holders](bugs/jobs/moved-block-sought-on-vanished-holders.md). `mixed` and `borrowed` did not change with the second.
On real processes, 24 workers with a loss every 3 s stood at 47% after 130 s. They now reach 100% after about 60 s, but do not commit within 130 s either. That is one run each, on a busy machine, with 41 and 30 losses.

**What remains is the race at the end.** Each loss takes some finished segments, and their heirs need every block once more, including the lost machine's. Those are back 3.5 to 5 s after the loss, and by then the next machine has gone.

| also tried | result |
|---|---|
| Reading a worker's blocks from the source once it is probably gone, and not only once it is missed | `replaced:3` ended in all five runs: 29, 23 and 46 s on 12 workers, 34 and 29 s on 16. It is now a part of [sending from the source](sending-from-the-source.md). |
| A pull that has been open for 2.5 s no longer keeps its sender waiting | `spot` took 68 s in place of 72. |
| A sender that has waited in vain writes off its unsent runs | `spot` took 56 s by itself, and gained nothing beside the second fix. |

`noticed:3` takes 1.6 to 1.8 times the ideal before and after, as long as the job ends before the first notice runs out. With 24 s of data on 8 workers it did not end before, and now takes 153 s. That was not traced.

## What failed, and what was rejected

- **Second copies for jobs on stored datasets.** With a loss every 7 s, 14 of 16 runs of `churn_sweep --jobs` then lost blocks, against 10 without them. Such a job commits only once its datasets are healed, and that moves three shares where
  remaking moves one. So it gets no second copies, and other jobs' copies do not begin while the healer rescues blocks.
- **Committing a segment that was made, checked and then lost.** It could be rebuilt, so no promise would break, and any job would end after one pass. But the work would only move behind the commit, where readers wait for it.
- **Copying only the segments that share machines with a block that lacks a copy.** That would be enough for the promise, but each loss exposes about 32 more machines' shares, where healing moves three.

## On real machines: the question, before the run

On one machine a killed worker's connections are reset at once. A destroyed machine falls silent, and a real store is a bottleneck of its own. Does a job on a cache still end in good time then, beside 29 small jobs, while three waves each take an eighth of 24 machines and empty ones follow?

## On real machines: the answer

24 workers had 2 cores, 256 MB, links of 156 Mbit/s and disks of 40 MiB/s each. They cached 24 GB of incompressible lines from a MinIO on a machine without caps. 29 teams each submitted a job of 240 MB, one every 2 s, on a second cache.
Three machines were destroyed after 22, 47 and 72 s, and three empty ones joined 10 s after each wave. These are single runs of 8476a154, in this order.

| | ideal, calculated | the large job | the small jobs: median; slowest |
|---|---|---|---|
| no fault | 67 s | 101 s | 4.4; 11 s |
| three waves | about 100 s | 182 s | 30; 73 s |
| afterwards, alone, with 1.3 GB of the cache on each old worker and 0.4 GB on each new one | 67 s without any copying | 103 s | |

All three gave the same manifest. After the waves, `verify` read the large epoch whole, and all 29 small ones passed `audit`. All copies existed 90 s after the commit. **The job ends, but at 1.8 times the ideal, where the target is 1.35.**

- The small jobs' lost blocks were few, but they came back slowly: the last were listed about 30 s after the third wave. The large cache's 1,531 blocks were being read at the same time, over the same links.
- The large job's last 60 s began with a round of 31 splits, and 52% of its cells were begun twice in all.
- In the third row the new workers' links were full, with blocks from the store and their full shares of cells, while five old ones sent only 4 to 8 MB/s. So copying from a store for speed lost time here.
- `verify`, from a machine without a cap, waited four times for a copy and called 216 of 1,536 copies "damaged or out of reach", while `health` missed none. I did not trace that. Evening out was moving that epoch meanwhile, and calls may have timed out on full links.
- The first row is not explained. On another 24 such machines, stored data of 0.7 GB each took 39.8 s alone, for a limit of 36.2, and 55.0 s beside 29 small jobs, for a limit of 46.6. There 0.5.0 took 39.8 and 57.5 s, and its slowest small job 17.5 s against 4.2.
