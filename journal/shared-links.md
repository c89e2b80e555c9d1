# Sharing links between jobs and repairs

## The problem

Beside large jobs, the whole cluster made 2 + hosts / 32 repairs at a time, each one stream among a job's dozens. On 240 real machines that was 45 MB/s of 4,200. The other extreme was a signal in the
healer's heartbeat replies, which cut every worker to one pull, or to none, for a last copy anywhere. Neither said how much of a link a repair gets.

## The options

| option | verdict |
|---|---|
| A wider gate, hosts / 2 | Tried by a tester (a model). Repairs kept up, but spares used the same figure, and jobs lost 45%. |
| A rate for jobs, from an estimate of the link's speed | Not built. A sender sees only what its kernel takes, and a link's speed can change. |
| A class for each worker in the heartbeat replies | Not built. It would hold a job back for half a second for a copy of a millisecond. |
| **Copies pay for a job's bytes, on each worker** | Chosen. It needs no speed, and costs nothing on a link without copies. |

Each direction of a worker's link has a `LinkShare`. A copy never waits there. A job's pull or copy begins once copies have moved enough bytes to pay for it, or if few are open:

| the most urgent copy on the link | copied bytes for each of a job's | unpaid transfers |
|---|---|---|
| a repair, or a spare that is behind | 1 | as many as there are copies, and at least 2 |
| for a drain, or after losses in a row | 4 | 1 |
| a last copy, or any while one worker in 64 has lately been lost | 16 | 1, or none beside three or more copies |

The unpaid transfers keep the link in use when a copy is slow for another reason. One slow holder gives each receiver only a stream or two, so their jobs go on.
A sender's kernel takes a whole copy at once, so receivers now acknowledge copies, and pulls that share a link with them. A source tells a waiting puller so twice a second, or the driver would take it for slow.

## What each step gained

These are runs of `churn_sweep --only 0 7 0 --jobs`: a loss every 7 s beside jobs, at twice the capacity. Each row includes those above.

| step | runs that lost blocks | risk |
|---|---|---|
| before | 3 of 24 | 0.10 |
| shared links | 1 of 8 | 0.04 |
| [the standing queue](a-standing-queue.md) | 9 of 96 | 0.09 |
| third copies count as last ones while losses pile up, and spares yield as jobs do | 4 of 64 | 0.07 |
| pulls that were open before last copies filled a link are ended | 0 of 64 | 0.01 |

I had expected the first two to be enough. But a job fills the links in every gap of the healing, and on these slow links its open pulls then last for seconds.
Giving the class of jobs to a partition task's reads from other holders changed nothing, since these runs have none. It was taken back.

## The price

- At three times the capacity, jobs committed 8 epochs in 12 runs, against 12 before. At twice they hardly commit any, as before.
- A job on caches of 180 MB, beside the drain of one of its nine holders, takes 18 s in place of 15.
- Each step of a copy has one more small message.

## What is left

- Workers that share a machine [hear of each other's copies](bugs/healing/last-copies-crawl-beside-sibling-workers.md), but each is paid only by its own.
- Loads and readers are not held back. Each of their streams gets as much as a copy.
- Fresh spares and evening out still pass a gate that counts copies. Spares leave it once three epochs lack them, or one has for two minutes.

## Do repairs keep up on 240 machines? The question, before the run

The old gate showed its fault only at width: 45 MB/s of 4,200, beside 30 busy teams. How long after the loss of a rack is every copy of every dataset back, beside that crowd and on the idle cluster?
What does that cost the jobs, and do workers of 64 MB keep to their memory? One machine has neither 240 links nor the cores for 57,000 flows.

## Do repairs keep up on 240 machines? The answer

This is one run of 2a627414: 240 workers of one core and 64 MB in ten racks, with links of 156 Mbit/s, and three metadata hosts. Thirty teams held 128 GB, of which the largest had 72, and submitted, read and removed without a pause.
The machines' tunnels use their cores, and their hosts took 4 to 14% of their time. Three racks froze for good, one after another. The times count from the freeze, and include the grace.

| a rack of 24 freezes | copying of the largest dataset begins | every dataset has its copies | every segment has a copy |
|---|---|---|---|
| on the idle cluster, with 39 GB to copy | 18 s | 43 s | |
| beside the crowd | about 55 s | 76 s | under 60 s |
| again, just after the largest job's commit | about 60 s | 111 s | 150 s |

**So datasets are whole again within 1.8 and 2.6 times the idle time.** The target is 4. All 639 jobs committed, all 1,046 reads were right, and 201 epochs that were made twice had the same manifests. An epoch of 5.9 GB was read back whole.

The run also showed what is still wrong:

- Datasets waited for a minute, while epochs were repaired and the links were half idle. I took that for a fault of the queue. It is the longer grace that blobs with copies to spare get while jobs run, so that a restart costs no job anything.
- The spares of the largest epoch trickled at 45 MB/s for two minutes, and then took the links. Meanwhile jobs under 1 GB took 30 to 90 s, and senders sent a quarter more than arrived. **The slowest 1% of those jobs took 88 s beside the faults, against 32 s at 1cf1e45f, with other faults.**
- The workers' peaks rose from a median of 57 MB to 61 during the last rebuilds, and the highest was 63.5. That still grows with the rebuild.

[Where the time goes](where-the-time-goes.md#thirty-teams-on-240-small-machines) has the machines' time.
