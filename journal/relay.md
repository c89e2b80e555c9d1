# Fewer requests among many small workers

**Superseded** by [seats](seats.md).

## The problem

An order task asks every source for its piece of one range. Among 1,000 workers with 12 MB each, that is a million requests
of 12 kB. In 0.1.0 a GB cost 2.8 times as much processor time there as among 160 workers, and the target was 1.5. Smaller
records make it worse, since a worker's memory then holds fewer bytes of them.

## Options

| | requests for each worker | each byte crosses a link | a worker dies |
|---|---|---|---|
| A. ask each source | 1,000 | once | ask for its runs again |
| B. push, with no requests | 1,000 messages, and no replies | once | senders must track who has what |
| C. relay over a grid of all workers | about 64 | twice | ask the sources directly |
| D. relay among the workers of one host (chosen) | about 64 where all share a host | once | ask the sources directly |

A and D were built and measured. B was not: it halves the messages but keeps a million of them, and
[an earlier comparison](push-or-pull.md) had already shown what pushing costs in a failure. C was not built as such, because
it doubles the bytes on the links, which is what the rest of the engine was changed to avoid. On one machine D is C.

In D (67df01b) the sources on a host form groups of at most the square root of the number of workers. One member fetches a
wide stripe of cells from its group, and answers the order tasks within that stripe. A relay stores nothing that matters: if
it fails, the puller asks the sources, as in A.

## Measured

One machine, which other work kept busy, so these count processor time only.

| 12 MB a worker | CPU-seconds a GB | in the first job |
|---|---|---|
| 160 workers | 5.0 to 6.2 | |
| 1,000 workers, A | 12.0 to 12.3 | 46 |
| 1,000 workers, D | 7.1 to 9.4 | 30 |

On the 800-worker bed, with 8 workers on each of 100 machines, one round, and reads not checked:

| | first job, s | later jobs, s |
|---|---|---|
| 0.1.0 | 8.9 | 5.6 to 5.8 |
| A | 6.4 | 3.6 to 4.1 |
| D | 6.0 | 3.4 to 4.1 |

I had expected the relay to win there too. It did not, beyond the noise. The pieces are 75 kB, a group has only eight
members, and half of the processor time is spent in the machines' tunnels, which carry the same bytes either way. So the relay
is used only where it paid: with at least 16 workers on a host, and pieces under 32 KiB.

Later runs on a quiet machine, against 0.1.0 and not against A, did not repeat the gain for a second job: 12.5 CPU-seconds a GB,
where 0.1.0 took 12.0. The first job fell from 25 to 16. See [those runs](against-the-first-release.md#1000-workers-against-160).

## What is left

A cluster of 1,000 machines with one small worker each gets no relay. Real workers of 16 GB do not need one, as their pieces
are megabytes. A first job still opens its connections and touches its memory for the first time, and that costs more than the
requests do.

The relay was later removed, when a few workers on each host took over all tasks. See [seats.md](seats.md).
