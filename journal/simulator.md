# The simulator

Crashes, pauses and partitions go wrong in orders that tests on real processes meet once in
thousands of runs and cannot repeat. The engine takes its clock, network, disk and metadata store as
interfaces, so the same code can run on fakes in one thread.

## Choices

- **Faults are tied to moments, not to times.** A small job lasts 10 to 300 ms of a run of about
  25 s, so a fault at a random time would nearly always hit an idle cluster.
- **A seed draws from at most six kinds of fault,** so that one kind strikes repeatedly.
- **Small data through small memory.** Tasks had a floor of 1 MiB, and only 23% of seeds read an
  epoch of more than one segment. The floor now follows from a worker's memory (it is unchanged at
  64 MB), and 82% do. No option or hook was needed.
- **Copies are counted on the disks at the moment of the commit.** Waiting for a later fault to
  lose the data would need three coincidences; the first bug below showed within four seeds this way.
- **Ailments that never pass.** With only passing faults, a job that is stuck until the fault ends
  looks like one that coped. Two bugs showed only after these were added.
- **Batches in child processes.** A failed CHECK costs one seed, and repeats in fresh processes
  also catch dependence on addresses. The engine was deterministic from the first run.

A budget of 120 ms a seed was planned. The first version took 21 ms, and the room went into more faults.

## Bugs found

Seeds are those of the commit at which each was found, and do not replay on later ones.

| seeds | what happened | cause | fix |
|---|---|---|---|
| 4, 841, 1411 | datasets and epochs confirmed with one copy | after a power loss or in a partition, a fresh coordinator took the workers it heard for the whole cluster | the number of machines is kept in etcd |
| 33592 | a job failed on its digest | a puller's spill file had no checksum, so a flipped bit reached a segment | a CRC for each spilled piece |
| 54057, 67971 | a block stayed one machine short for good | a holder returned after another worker of its machine had got the new copy, and healing counted both | copies are counted by machine |
| 450, 1401, 1962 | a job never ended | of two workers that could not reach each other, only the source was ever shunned, even if its runs could not move | then the puller is |
| 1656 | nothing healed | a coordinator that reached etcd but no worker kept the healer's claim | it gives the claim up |
| 20802 | a job failed though its dataset was whole | a fresh coordinator knew only the holder of a damaged copy of the document, and took "not found" as final | it waits for holders that it has not heard of |
| 67244 | a read failed with "stored anew" | a document out of reach for a moment began a whole reshuffle, which replaced the healthy epoch 33 s later | it looks again before replacing |
| 202, 961 | an upload to three machines hung when one died | it waited for a third machine after the grant had dropped to two copies | it rereads the grant |
| 3735 | an upload retried 300 times a second | the one holder of a block had lost it, and the input was not read again | it is |
| 41837, 66225 | an upload stalled for a minute | with every call stuck on a dead worker, none asked for a new grant | an overdue call does |
| 319753 | a read crawled | a holder stayed distrusted after it answered again, so a dead one was tried first for each portion | an answer restores trust |
| 88478 | a job never ended | a coordinator cut from etcd drove on beside its successor, and each kept replacing the other's list of runs. "Two drivers at once only waste work" had been the design's claim | workers turn an earlier attempt away |
| 701282 | a read waited on and on for a rebuild | the coordinator that had claimed the rebuild lost sight of every worker, and kept the claim | the rebuild fails then, and another takes it |

Seed 88478 was the one failure in the first run of seeds 1 to 100,000 (commit e6ce0f4). The second
run, of ca4fec7 with that fix, had none; seed 701282 came after it. Fresh seeds kept finding about one
bug in 50,000, so more are likely left.

Seed 200939 was slow but passed: after a worker's power loss each idle connection to it fails one call, so a
healthy worker was shunned again and again, for up to 16 s at a time. The driver now closes them at
the first failure.

My first fix for workers that cannot reach each other shunned every stuck puller, also when their
common source was at fault. With the limit on recovery cut from 45 to 20 s as a probe, 13 jobs in
15,000 seeds were late; blaming a source that several wait for first left 5. Some of those wait out
a puller's 15 s of patience, which holds until it has timed a few pulls.

False alarms, all mended in the simulator: the two machines destroyed after healing, and drained
ones, were not counted as gone; a removed dataset counted as alive until it was released; a slowed
worker's one offloaded step outlasted its fault by minutes; a full disk was expected to be passed over
in a cluster with no machine to spare; passes and signed addresses were expected to outlast
two minutes' outage or a clock's jump; a job that had rightly failed was expected again for the same
request; a late write began a job after two of three machines had been destroyed; and a cluster was cut in two before it had ever formed.

## Planted bugs

Pulling a run twice is caught by the engine itself, since a range's keys must strictly ascend and the
digest must match, so that patch removes both checks as well. Deleting whatever the store does not
know is made with a fresh census for each question, so that it is wrong only when the store is.

## The full job

The coordinator's CPU for a job was 3.3 s at 100 workers and 17.5 s at 200, and the run at 800 had
not ended after 200 s (commit 6352ab1). At every task's end the driver looked at every worker, every
queue of runs and every copy under way. It now keeps the workers and segments whose state has changed:
3.2, 7.1, 17 and 27 to 40 s at 100, 200, 400 and 800.

Left as it is: the parsed dataset takes 255 MB, six times its document; each task under way holds a
connection and is asked about every 400 ms; and one lost worker has the whole list of runs sent to
every worker again, which doubles the job's bytes at the coordinator.

## After the work on stragglers

The 100,000 seeds, which had all passed, were run again on `995dd10`, and six failed, each for a job or
a request that did not end in time. Five came from one change made for busy clusters: a client doubled
its patience after each timeout, up to a minute, so a coordinator that then lost power cost it all of
that. With the doubling stopped at 15 s (`20ca72a`) those five pass.

The sixth, seed 49406, had a machine that reached only half of the others, for good.

## Machines that cannot reach each other

One stuck pull does not say which end is at fault, and the driver tried one end after the other, with a patience
that grew by a quarter each round. The seed's log showed why that took 47 s. Two innocent workers were shunned
first. They held the other copies of the bad machine's blocks, so when its turn came its runs had nowhere better to
go, and the last cell was passed from one of its foes to the next.

The driver now notes which machines have been in a stuck pull together (35f6900). It shuns the end with more
foes, and among shunned holders a run goes to the one with the fewest. The seed's job takes 4 s. I also thought of
shunning a least vertex cover of the pairs, but did not build it: it needs a second rule for runs that cannot move.

A scenario written by hand, five machines with one such feud, was run with 1,000 choices of foes:

| runs with a job that took over | 10 s | 15 s | 20 s | 30 s | 45 s |
|---|---|---|---|---|---|
| before | 289 | 87 | 26 | 10 | 5 |
| after | 232 | 49 | 0 | 0 | 0 |

So the drawn seeds had hidden a failure of one in 200 such feuds. `scenario_test.cc` keeps 100 of them, at 20 s.

The next 100,000 seeds (9fd116d) had three new failures:

| seeds | what happened | cause | fix |
|---|---|---|---|
| 45732 | a job of one block did not end | a puller with one source never has a usual time, so it reported each unreachable one only after 15 s | no answer at all is late after 4 s (6607688) |
| 39528, 82062 | an upload was "removed" just after it began | the user's earlier try had failed, and a paused coordinator read its request to abandon only after the next try had resumed the upload | only the latest run may abandon it (ec74542) |

With one block, 13 of 100 feuds took over 30 s before and none after. Some still take over 20 s, since each of
three rounds waits 4 s for the report and up to 6 s for the verdict.

## Feuds again: machines, not workers

A change to quotas shifted the draws of the one-block scenario, and its seed 59 passed the 30 s. The change was not at
fault: with 8,000 choices of foes, the engine before it missed that limit too. The logs showed two things. Verdicts
fell on a worker, so the work went next to its neighbour on the same machine. And a holder that nobody could copy
from was shunned as failing, which lasts 3 s, so it was back in time to be given the same cells again.

| of 8,000 jobs, those over | 10 s | 15 s | 20 s | 30 s | the longest |
|---|---|---|---|---|---|
| one block, before | 912 | 611 | 192 | 11 | 37.5 s |
| a stuck pull shuns the whole machine | 910 | 258 | 128 | 10 | 37.5 s |
| so do two failed copies, and the second goes to another machine (kept, `d049921`) | 910 | 106 | 106 | 0 | 20.8 s |
| 13 blocks, before | 1,686 | 312 | 53 | 4 | not kept |
| 13 blocks, after | 536 | 11 | 0 | 0 | 19.8 s |

The counts before lack 13 jobs each, whose lines were garbled. Drawn seeds then found two more:

| seed | what happened | cause | fix |
|---|---|---|---|
| 79962, in 100,000 | a job did not end | runs stayed on a machine that nobody reached, since their other holders had more foes, from partitions long over. Every puller was shunned in turn | a shunned source that pulls stay stuck on falls behind all other holders (`3754a2a`) |
| 117999, in 300,000 | a run was never dropped | a job was removed during its rebuild, which then waited 90 s for the blocks of a dataset that was gone | a rebuild ends with its job (`4ed612c`) |

For the first I thought of letting feuds expire. That was not built: runs would then move back and forth between two bad
holders. After both fixes 300,000 seeds passed.
