# Racks, and few sets of holders

## The problem

A block is lost when its three holders are. Loads scattered blocks, so the 375,000 blocks of 12 TB lay on about as many
different triples of 800 machines. Eight machines that are lost at once are 56 of the 85 million triples, so they took a block
with a chance of 21%. One lost block costs a dataset without a source, and its epochs. A rack was worse, since nothing knew of racks.

The goal was 0.5%, which allows 7,600 triples, with healing at most twice as slow. It had to hold after joins, drains and healing.

Four pieces of code chose workers: the client's placer, the copier, the balancer, and the roster for documents. Any one of them would
have scattered the blocks again, so they first had to share one function.

## Options

Only the last was built. The idea of few sets is that of copysets (Cidon and others, 2013).

| | for | against |
|---|---|---|
| A table of sets in etcd | Any design of sets | It must be kept in step with every join and loss, sent to clients, backed up and restored |
| Shuffle the machines a few times, and cut each order into triples | The fewest sets for their partners: a third of a ring's, for half the partners | One join shifts every triple after it |
| Groups that each rank the machines by a hash | No state, and a loss changes only its groups | With 6,400 groups a machine is in 24 ± 5, and the 800 range over about 10 to 40 |
| **Rings by hash, and each machine with its next two** | No state. Without racks every machine is in exactly as many sets. What a loss leaves of a set is part of another | The sets overlap, so a machine has 4 partners for each 800 sets, not 6 |

How many rings, calculated for 800 machines of 10 Gbit/s. The last column is the least time to copy one machine's 45 GB off its partners:

| rings | sets | 8 lost | 20 lost | partners | seconds |
|---|---|---|---|---|---|
| 2 | 1,600 | 0.11% | 2.1% | 8 | 4.5 |
| 4 | 3,200 | 0.21% | 4.2% | 16 | 2.3 |
| **8** | 6,400 | 0.42% | 8.2% | 32 | 1.1 |
| 8, with the former sets that are allowed | 7,200 | 0.47% | 9.2% | | |
| 16 | 12,800 | 0.84% | 16% | 64 | 0.6 |
| scattered | 374,000 | 22% | 99% | 799 | 0.05 |

Eight is the most that leaves room for former sets under 0.5%. The sets are the same for all datasets, so 30 of them are hardly more
at risk than one. The expected number of lost blocks is unchanged: a loss is 50 times rarer, and then takes about 58 blocks.

The rings are of machines, not workers, or eight workers to a machine would make eight times the sets. Segments and documents are not
bound to sets: a segment can be rebuilt, and a document adds one triple.

## Measured

`holder_sets` runs the real client, healer and workers in the simulator, and counts the triples on the disks.

| 800 machines, 100,000 blocks | machines | sets | 8 lost | least and most of a fair share |
|---|---|---|---|---|
| loaded | 800 | 6,400 | 0.42% | 0.97, 1.03 |
| 40 joined, and two lost | 838 | 6,385 | 0.37% | |
| 38 drained | 800 | 6,177 | 0.41% | |

In that run a machine held 1.5 MB, which is less than the healer evens out, so the joins moved nothing. With 200 machines and 60,000
blocks they did. There the bound is 1,800 sets at 200 machines and 1,980 at 220. Scattered, they had 53,225 sets, and the first join copied 0.9%.

| | machines | sets | least and most of a fair share | copied, of all stored |
|---|---|---|---|---|
| loaded | 200 | 1,599 | 0.99, 1.01 | 0.0% |
| one joined | 201 | 1,623 | 0.95, 1.02 | 0.6% |
| 19 joined | 220 | 1,935 | 0.88, 1.08 | 9.7% |
| two lost | 218 | 1,917 | 0.88, 1.09 | 1.1% |
| 18 drained | 200 | 1,748 | 0.89, 1.10 | 9.5% |
| one joined | 201 | 1,771 | 0.89, 1.10 | 0.6% |
| 19 joined | 220 | 1,803 | 0.93, 1.11 | 12.4% |
| two lost | 218 | 1,787 | 0.92, 1.10 | 1.0% |
| 18 drained | 200 | 1,659 | 0.87, 1.11 | 9.4% |

`heal_times`, with two machines lost: the seconds of copying, and those from the loss until all is listed. The grace of 15 s is in the second.

| bed | scattered | fixed sets | ratio |
|---|---|---|---|
| 16 large workers | 2.92; 18.5 | 3.20; 18.5 | 1.10; 1.00 |
| 24 machines of 3 | 0.46; 16.0 | 0.63; 16.0 | 1.37; 1.00 |
| 800 machines | 0.07; 19.5 | 0.17; 22.1 | 2.4; 1.13 |

So the time without a third copy is far within twice, but the copying alone is not, at 800. That bed has only 90 blocks on a machine, and
flatters the sets. With real sizes the copying takes at least 1.1 s in place of 0.05, and 9 s for 100 TB. No design with 7,600 triples
avoids that, since a machine then has at most 57 partners. With 480 blocks on a machine (`--bed wide --machines 150 --lost 1`), the copying
filled 25 links of about 29 partners. At that rate 100 TB get their third copies 27 s after a loss in place of 15.4, which is 1.8 times as long.

## What went wrong on the way

- **Evening out stopped early.** Only 32 machines share a set with a new one, and each has next to no excess. So they may give down to an
  eighth below their share. I feared that they would then take from their own neighbours, and stopped as soon as all were within the
  tolerance. That left three new workers of six with half of what the others held, which a black-box test caught. Now only a worker
  that was far from its share takes, and the passes go on until none moves anything.
- **Former sets pile up.** A join splits 16 sets, and blocks that stay on them count. Moving each at once would turn every restart into
  copying. The healer instead counts a dataset's sets at each look, and moves blocks only beyond nine for each machine. That also converts
  the scattered datasets of earlier releases, by moving up to two of their three copies. At first that went on beside jobs. Its copies
  trickled, but its surveys took most of the coordinator's time in `full_job`, so a pass now waits until no large job has run for 30 s.
- **A holder without a set.** If each of its blocks went to the least loaded worker, one former set would become dozens. A hash of the
  remaining holders now picks the machine.

## Racks

A rack ranks before everything but the machine, and is never required: with too few racks that bid, a copy goes to the rack with the
fewest. So a dark rack stops no load, and nothing about what is owed or confirmed had to change. At first a rack without room did not count at all, so
`health` passed while a tester (a model) had 51 of 128 blocks in two racks. It now counts, and only the moves wait for its room. A job's commit
counts copies in one rack as one, but only while a rack that has none has room. The price of spreading is that with three racks each gets a third of all
copies, whatever its size.

A quarter of the simulator's seeds have racks, wait for the spread, and destroy one rack. Of 200 seeds, 11 notice if racks are ignored, and one
if the healer never restores the spread. Fixed scenarios in `racks_test.cc` cover that too.

## A rack that is lost during a job

On the deep bed, 0.3.0 spent 22 of 139 s giving the dataset its third copies, after the exchange and before the commit. Without them, the
epoch would survive only one more loss at first, and the manual promises N from the instant of the commit. So the copies stay, but they now
begin as soon as a machine is silent. The job then scans its input again for the lost tenth, which binds its disks and leaves its links
nearly idle. If the machine is back first, the copying stops, so a restart wastes only what was sent during it.

A round of copying that a further loss cuts short is now repeated. Before, the job went on to copy its whole epoch twice.

| what went wrong then | cause | now |
|---|---|---|
| On real machines these copies used 22 of a link's 39 MB/s | four streams for each link; bare TCP got 24 with 4, and 37 with 16 | 16 for blocks. Spares keep 4 |
| A simulated job that lost one of 16 machines took 489 s, and sent 7.3 bytes for each | a copy was given up after 0.5 s and 1 s for each MiB, which beside the job was nearly every copy | it must also take 8 times as long as those that have ended: 82 s, and 1.19 |
| After a job in waves, spares drained one holder at a time | copies were taken in the document's order, 8 for each worker | they are taken from all over it, 32 for each worker. On the simulated deep bed the spares take 58 s, where the links need 55. The new order alone gains only 1 s there, since 32 cover most of its segments |
