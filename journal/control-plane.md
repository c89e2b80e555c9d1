# The control plane: stateless coordinators over etcd

## The problem

A coordinator may be killed or paused at any moment, and its job should lose at most 3 s. A tiny job
should commit in 100 ms, 200 times a second. Thirty teams share the cluster. And space must come
back, although an emptied or restored etcd must never make a worker delete.

Unless they say otherwise, figures are from `bench/control.py`: 1,000-record jobs, 16 workers and three etcd members on one
disk of a 32-core machine. Other work kept that machine at a load of 27 to 100 throughout, so they
are pessimistic and noisy.

## One record, one compare-and-swap

A job is one record, and every change to it is conditional on its revision. Leases, probes and the
board only decide who *tries*. That is what allowed the failure detector below to be rash.

The *board* is one etcd prefix with the unfinished jobs and the coordinators, read whole four times a
second. No watch is used, and polling costs a small job nothing: the coordinator that takes it in
creates it already running, in one transaction, and a waiting client is held by an RPC to the driver.
One client sees a median of 19 to 21 ms from submit to commit, and up to 57 ms at the highest load.

## Taking over

| detector | takeover, three runs |
|---|---|
| the 4 s lease alone (measured by pausing the driver) | 4.1 to 5.1 s, up to 1 s of it the observer's own wait |
| two refused connections, then the lease as a backstop (measured by killing it) | 0.40 to 0.44 s |

etcd grants no lease under 2 s, and one that short would be lost by a busy machine. So both are kept:
silence is left to the lease, and only a prompt refusal evicts. Each coordinator evicts a given run
once, or two that reject each other's packets would trade jobs for ever. A machine that loses power
refuses nothing, so it costs the lease: that misses the 3 s target.

So that was changed (1f42be0): two unanswered probes of a second each now evict too. A wrong eviction
costs only the driver's role, since the workers keep the work. One that comes back is left to its lease
until it has answered for 30 s, which bounds what a busy coordinator can lose. A paused driver's job now
moves in 2.1 to 2.4 s. The first runs after the change read 3.1 s, because the benchmark's own status
request waited a second for the paused driver; it now reads the log, so the old figure is up to 1 s high.

## More coordinators, and etcd's size

Three clusters ran side by side, with 1, 2 and 3 coordinators, at a load of 190 to 290. Their jobs a second
in three rounds were 53, 102, 80; then 61, 137, 81; then 63, 133, 88. The machine decided these too: they
do not show that more coordinators give more jobs. In 16 rounds of 720 jobs, each removed again, one
member's database grew from 2.7 to 6.4 MB by the eleventh and stayed there.

Separate machines did show it: five with a coordinator and an etcd member each, and five with workers.

| jobs a second, with 16 clients for each coordinator in use | 1 | 3 | 5 | one alone |
|---|---|---|---|---|
| seven calls to etcd for a job, at a member drawn at random | 251 | 461 | 598 | 48 ms |
| two calls, at the member on the coordinator's machine; other machines | 264, 325 | 571, 531 | 615, 611 | 41, 41 ms |

The five reads went because the creating transaction already checks what three of them found out: that
the request is new and its datasets unchanged. So a coordinator first tries with the datasets as it
last saw them, and reads only if that fails. The other two read what it had just checked or written. I
expected a larger gain here, and did not find out what holds five coordinators at 600. The gain is on a
busy cluster, where each call took 25 to 45 ms.

## A coordinator's heap

Driving the full job on 800 stand-ins took 514 MB. Sampling `operator new` by call stack found:

| cause | size | now |
|---|---|---|
| each call copied the list of runs twice | 103 MB at 400 workers, and quadratic | all calls share one copy |
| simulated packets were charged to their sender | 88 MB at 500 workers | not counted: a fault of the meter, and no saving |
| every part that ended last joined the whole upload | a peak of 903 MB in a load by 400 | one join at a time, and the rest find it done |
| the dataset's parsed document | 61 MB at 500 workers | unchanged |

The job then took 266 MB at 800 workers and 327 MB at 1,000, against a target of 200.
[A coordinator's heap and CPU](coordinator-heap.md) tells how that was reached.

## Proof that an owner is finished

| option | why not |
|---|---|
| delete what has no record | an empty etcd deletes everything |
| a tombstone for each finished owner | grows for ever |
| one global counter as a watermark | after a restore it rises again past ids that were lost, and they look finished |

Chosen: an id is a random issuer and a sequence number, and creating it moves that issuer's watermark by
compare-and-swap. After a loss the swap fails and the issuer is dropped, so no watermark ever passes a
lost id. A restore stores watermarks under other keys, in case a revision should coincide, and stores
them last, since a watermark without its live set condemns everything below it. The rejected options
were argued, not built.

One issuer allows one creation at a time. Rather than batch creations, where one failed condition
spoils the batch, each coordinator has a pool of eight. I expected a clear gain and could not show one:

| `kIssuers`, at 376e681, one coordinator, 24 clients | jobs a second, alternating runs |
|---|---|
| 1 | 302, 127, 105 |
| 8 | 137, 222, 132 |

The machine's load decided these. The pool stays because with one issuer the rate cannot pass one job
for each etcd commit, which matters once members sync over a network. It costs eight small keys for each
start of a coordinator. After 2,716 jobs under 12 kills and 6 pauses of coordinators and etcd members,
all read back right and removed, the catalog held 29 keys and the workers no blob.

## Fair turns

"Fewest running jobs, then oldest" was dropped on paper: with 30 teams and 4 slots nearly every team has
none running, so a sweep's old jobs win every tie. Self-clocked fair queueing needs no state beyond one
number in each queued job, so any coordinator computes the same order.

## What was wrong at first

- **Reservations ended with the job.** On a 1.2 GB disk, eight 50 MB jobs took 0.2 s each, and free space
  is heard twice a second. Ended jobs' space still looked free, and four more started and filled the
  disk. Space now stays reserved for 1.5 s more, counted from a running total so that a job no look
  ever saw is included. Of ten such jobs, six then committed and four waited until space was freed.
- **A slot was taken only once the job was stored,** so a crowd of submissions could all see it free.
- **Draining was polled, and its request slept one second.** At a load of 90 two tests saw a drained
  worker still in use. The request now asks every coordinator to look.
- **Renamed WebDataset samples were thought safe across datasets.** A test added one file as two datasets
  and got the same key twice. Such jobs now compare their datasets' keys first.
