# Neighbouring segments on different workers

## The problem

In waves each worker ordered one range of keys, so it held one unbroken stretch of the epoch. Readers go through an epoch together. No benchmark on
one machine could show what follows, since loopback and the page cache are shared. Twenty real machines of the [deep bed](deep-bed.md) did, with 39.5 GB of prose:

| seconds to read the epoch; one run each | 0.3.0 | waves | dealt segments, and wider windows in Python |
|---|---|---|---|
| `cat` of each machine's shards | 36.0 | 40.0 | 35.1 |
| the same by HTTP | 41.9 | 49.0 | 46.7 |
| Python, 40 ranks of 256 records | 74.7 | 208.4 | 114.5 |

Under Python one machine's link or disk was at its cap while the mean link carried 5 to 15 MB/s of 39. With 800 workers, two machines would have
served all ranks at any moment.

## Options

- **Read further ahead.** A fluid model gave 66 s in place of 73 on 60 machines, against 61 for a scattered layout. A worker's stretch is 125 GB at the
  target's size, so no look-ahead reaches the next worker.
- **Prefer the spares,** which lie scattered. They do not exist just after the commit, or with `--no-spare`.
- **Give a task many ranges, and pull each.** Pieces would shrink up to 128 times, which is what waves were built to end.
- **Order a run's cells by task** (`shuffle/deal.h`). Tasks, pulls, stragglers and second attempts keep their plain ranges, of *places*. Only
  the segments' keys are scattered. We chose this.

Segments are cut evenly among the places, and their cells follow from that. The other way round looked simpler, but with 8.5 cells a segment and an even
number of tasks, half of the tasks would have had 9 cells in each round and the others 8.

A run pays one more look-up for each record, in a table that lies where its marks will be. The sort needs evenly spread keys, so a task closes the gaps
between its ranges first. Nothing that is stored changes.

## What it costs elsewhere

A new driver can use a finished segment only under the same deal. It takes the deal from the workers, which remember it while they run. If all of them have
restarted and their number has changed too, the job begins anew. Before, it would have read the input again but sent only the missing share.
