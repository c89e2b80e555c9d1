# Readers learn of a silent machine once

## The problem

One of five machines froze before an epoch had spares. `cat` waited 2.5 s, once. Python waited eleven times for
5 s. It listed the segments once, and then tried the frozen holder for each window that the old list named. It did
remember the failure, but only to prefer other holders, and there were none. Nor did anyone look ahead for it, since
that was part of the C++ reader's pipeline.

## Where the logic belongs

| option | verdict |
|---|---|
| Copy the C++ reader's probes and timeouts into Python. | Two versions of one rule, and plain HTTP would still have none. |
| Let Python ask any live worker, which fetches with the C++ reader. | Records could cross the network twice, and the worker that Python asks can freeze too. |
| Short timeouts in Python, with a fresh list after each. | A worker that is only busy would get the same request again and again, which makes it busier. |
| Coordinators judge and look ahead, and readers only ask (chosen). | They hear all workers already, and every kind of reader gets its places from them. |

Every list, page and redirect now has the coordinator look at the next segments, and rebuild those without a
live holder. The C++ reader lost its probes, and asks every 2 s while its next segments have no spare. Python asks
while a request is overdue, and gives the request up only when its holder is no longer listed, or another copy can
be tried. Overdue requests of a process take turns to ask, four times a second, so that a slow cluster is not flooded.

The probes also found a blob that a live worker had lost. That is now found only by the read that needs it.

## Three more repeated waits

Measuring every way of reading found three that I had not expected.

- With a coordinator frozen too, Python waited 7 to 9.9 s, and HTTP 7.4 s. Workers ask a coordinator at each request,
  and each waited out 5 s for itself, although its heartbeats already showed the silence. Now they use that.
- Python went back to the frozen coordinator whenever another answered 503.
- In the simulator, readers of epochs *with* spares waited 1.3 s six times over. Turning to the spare succeeded, so
  they never asked a coordinator, and their distrust of the holder ended after a minute. Now a failure makes a reader
  ask for a few seconds, and each answer names all silent holders of the epoch.

## Results

These are seconds of waiting in all, counting waits above 0.4 s, in one run each. Five workers on one busy
machine held 400 MB, and one was frozen. `get` is timed whole, and `curl` fetched 16 shards in turn.

| reader | no spares, frozen at the commit | a coordinator too | frozen during a slow read | with spares |
|---|---|---|---|---|
| Python | 2.8 | 3.3 | 1.9 | 2.0 |
| Python, one rank of eight | 2.5 | 3.0 | 0 | 2.0 |
| Python, Parquet | 3.0 | 3.4 | 1.4 | 2.1 |
| `cat` | 2.8 | 2.7 | 1.1 | 2.5 |
| `cat`, Parquet | 4.1 | 3.8 | 2.0 | 3.9 |
| `get` | 3.2 | 2.9 | not measured | 2.7 |
| `curl` with a limit of 3 s on silence | 2.8 | 2.8 | 2.1 | 2.5 |

`build/reader_waits` has eight readers of eight large epochs. Looking ahead from the coordinator is no worse there
than the probes were, but the rebuilds share the disks, so the worst reader is still above 5 s.

| the worst reader's waits in all, in seconds | before | after |
|---|---|---|
| no spares, seeds 1 to 6 | 11.6, 7.5, 10.4, 9.2, 6.3, 9.9 | 7.5, 4.8, 7.4, 9.9, 7.2, 6.4 |
| with spares, seed 1 | 8.0 | 1.5 |
