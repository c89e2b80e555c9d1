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

## What failed, and what was rejected

- **Second copies for jobs on stored datasets.** With a loss every 7 s, 14 of 16 runs of `churn_sweep --jobs` then lost blocks, against 10 without them. Such a job commits only once its datasets are healed, and that moves three shares where
  remaking moves one. So it gets no second copies, and other jobs' copies do not begin while the healer rescues blocks.
- **Committing a segment that was made, checked and then lost.** It could be rebuilt, so no promise would break, and any job would end after one pass. But the work would only move behind the commit, where readers wait for it.
- **Copying only the segments that share machines with a block that lacks a copy.** That would be enough for the promise, but each loss exposes about 32 more machines' shares, where healing moves three.
