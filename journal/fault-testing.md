# Testing faults from the outside

## The problem

The simulator runs the real protocol, but on a disk, a network and an etcd of our own making, and it
was written by reading the engine. A second check had to rest on nothing but the promises and on what
clients see, and had to run unchanged on one machine and on many.

## Choices

- **A recorded history, checked afterwards,** not assertions inside the load. A failure leaves a file to
  read, the checker can be fed doctored histories, and clients on several machines need not talk.
- **One process for each team.** Every promise about order in time concerns one team's jobs, so one
  monotonic clock orders all that matters. No search for a linearization is needed, and the clients'
  clocks need not agree. Only promise 2 crosses teams, and it has no time in it.
- **Hashes, not bytes.** A read is kept as its length and SHA-256, also when it fails part-way, and the
  checker makes the records again from their label. The history of 18 GB of reads is 8 MB.
- **Read before removing.** Otherwise the load's own removals would hide a lost epoch.
- **Namespaces that a pipe holds open,** with the client inside too. Nothing is added to the machine's own
  network, and many test clusters use the same addresses at once.

## What it found

No wrong byte, lost commit or early read: not in the 17 tests, in five random mixes of faults of 100 to
150 s on ten machines in namespaces, or on real machines (the last sections have the runs, and the three
reads that were wrongly refused).

- **A load stalled when two of four machines were lost.** `BlockSender::Store` waited for a third machine
  and never looked at the grant that had come down to two copies. It stood for 88 s, until the machines were
  brought back. It had been fixed on main in the meantime, and the same test then passed.
- **Eight commands gave up after 3.6 s** while the whole cluster was down. That is meant: a client that has
  never had an answer assumes a wrong address. Promise 11, as I first wrote it, claimed more than the
  docs did, so the promise and its check were narrowed. Ten commands on the real machines ended that way.
- **A silent named host costs a command 15 s** when it is the first that the command tries.

My own mistakes were all in showing that a fault had hit. The tests trusted a team's last idea of a job's
state, which was stale for removed jobs and on a loaded machine. They now ask a coordinator just before.

## Time lost to a fault

`bench/faults.py` gives each of 100 workers 9 MB and a link of 8 Mbit/s, so the job takes about 29 s on
little CPU. That is a hard case in one way: each worker has one order task, where a full share has several,
so one lost copy is over a third of the job. It is a kind one in another: the links drop packets, so a job without
faults has a tail of 4 to 9 s after the median worker is done, in which repairs can hide. The machine
was shared, with a load average of 70 to 280 on 32 cores.

**A lost copy was made again whole.** A worker killed at time t took with it the copy that it was fetching,
and the job ended at t + 10 s. Killed or paused at 0.7 to 0.75 of the job:

| | seconds | extra shares sent |
|---|---|---|
| no fault | 27 to 31 | |
| copy it again | 30.3, 31.2, 33.7 | 2.5 |
| make it again in cells, whenever a copy ends badly | 29.0, 27.8 | 2 and 4, but 10 at other moments |
| the same, only if the copy's worker is lost (kept) | 26.2, 28.6, 28.8, 29.8, 30.0, 32.7 | 0 to 4.5 |

The first try cut up five segments where two would do, probably because copies that were only slow were
recalled too. Two runs of the kept design took 47 and 49 s while the load average was 275.

**Healthy workers were shunned.** One TCP flow that backs off for two seconds was enough, even while its
puller was busy with other pieces, and each time a worker's task was thrown away. That happened in jobs
without any fault too. Restarting the puller's clock whenever it advances took the shuns for slow runs from
53 in 47 jobs to 33 in 52, the true ones included. Before that change the worst runs were 1.22 times
(killed, 9 runs), 1.32 (paused, 8), 1.18 (cut off, 6) and 7 s more (coordinator, 6); one later pause took 44 s.

With both changes, from three clusters at once, and faults at 0.2 to 0.9 of the job. Median (worst), against
the median without a fault; shares include the repair that begins after 15 s:

| fault | runs | seconds | times | extra shares sent | target |
|---|---|---|---|---|---|
| none | 9 | 29.9 (33.2) | 1.00 (1.11) | 0.0 (3.0) |  |
| a worker killed | 9 | 30.7 (48.7) | 1.03 (1.63) | 4.1 (12.3) | 1.15 times, 5 shares |
| a worker paused | 9 | 35.2 (44.2) | 1.18 (1.48) | 5.1 (18.0) | 1.25 times |
| a worker cut off | 9 | 33.0 (40.2) | 1.10 (1.34) | 7.0 (10.4) | 1.25 times |
| a worker's link ten times slower | 7 | 30.3 (35.4) | 1.01 (1.18) | 0.7 (6.5) | 1.25 times |
| the job's coordinator killed | 6 | 31.5 (37.7) | 1.05 (1.26) | 0.6 (4.2) | 3 s more, no shares |

The worst runs miss most targets. [stragglers.md](stragglers.md) has their causes, and that of one run
with a slow worker that took 108 s.

## The first run on real machines

21 one-core machines with 42 workers and 30 teams went through 16 faults, among them three power losses
of all machines, three destroyed machines, flapping partitions and clocks a day behind. There were 1,989
jobs, 12,366 reads and no violation, and no stored data was left once all was removed.

## The first run at 800 workers

At `6e0cac7`, 100 machines and 30 teams went through 12 faults in 215 s: 5,562 jobs, 22,944 reads and no
violation. Only 63 jobs were under way at a fault, and all were of 200 MB or less, so none was in the
scheduler's line for large jobs.

## The check after the speed work

Speed work had since added things that can go stale: coordinators take fewer looks at etcd, and workers
honour a token for a while without asking. The checker knew nothing of tokens, shares, signed addresses,
`locate`, or a dataset name used twice. It would also have let a valid token or address be refused.

- **A name is used again only after clean answers.** A removal that got no answer may still arrive, and
  take the second dataset. That is allowed, so the load gives up such a name, and the check stays exact.
  For the same reason a job is shared only once.
- **A guest's reads are recorded as its host's,** with the token or share beside them. Every older check then
  applies to them, and one clock still orders the withdrawal and the read.
- **Large jobs ran beside the checker, not in it.** It holds an epoch in memory, and needed over six
  minutes for the 94 GB as it was. Their check was the benchmarks' own, which streams.

| on one machine, in namespaces | faults | jobs | reads | violations |
|---|---|---|---|---|
| random faults, workers of 64 MB, at `1f2ec57` and `14043e6` | 36 | 2,293 | 13,317 | 0 |
| the same with 1 GB, enough to keep runs in memory | 39 | 2,260 | 13,154 | 0 |
| a worker's or a named host's clock two hours off, each way, by libfaketime | 4 | 727 | 3,828 | 0 |

I expected the last to fail, since a signed address is good for an hour. None was refused.

On real machines, at `1c428a2`, 800 workers and 30 teams went through 23 faults in six minutes:

| jobs | committed | under way at a fault | failed | reads | served | bytes read | violations |
|---|---|---|---|---|---|---|---|
| 7,193 | 6,238 | 485 | 0 | 36,648 | 20,941 | 94.3 GB | 0 |

Beside them 58 jobs of 4.8 GB all committed, 15 through a fault; 12 were read whole and were right. The run
showed two things that no client sees:

- One worker of 792 peaked at 64.5 MB of RSS, the next at 62.6 MB and the median at 57.9 MB. Four of the
  five highest peaks were on one machine, which had been cut off for 3 s shortly before. The cause was not
  looked for; `e540cf6` took 3 MB from the work pool.
- The healer logged `repair_failed` 2,393 times for jobs and datasets that had been removed meanwhile, and
  once for a real reason, which such noise hides.

## The same check with a smaller work pool

This run, at `e540cf6`, had the same load and the same 23 kinds of fault in the same order; their targets and
lengths were chosen anew. It was run once, on 100 machines of 8 workers: 6,046 jobs, 32,049 reads and three
violations.

- **The smaller pool moved the median and not the worst.** The median fell by 3.4 MB, and the highest peak
  rose, to 65,052,672 bytes. No worker had passed 55.6 MB before either power loss of all. After the second came two
  destroyed machines, three brief partitions, a pause of all named hosts and the closing reads, and 43
  workers passed 60 MB. Afterwards the worst held 36.2 MB in its pools, 13.6 MB of files and 13.0 MB of
  `malloc` heap, so the excess is outside the pools. Each of the 49 highest had a descriptor table of 4,096
  entries. Connections are a guess at the cause; the other workers' tables were not looked at.
- **Three fresh signed addresses were refused as expired,** which breaks promise 12. They began within 0.1 s
  of each other, as a named host's clock was set two hours back. A coordinator signs by its own clock, and a
  worker judges by the slowest coordinator's clock as it last heard it (`worker/coordinator_link.cc`). So an
  address signed just after the jump looks an hour stale until the worker next hears from that coordinator.
  That is from reading the code, and was not reproduced. The earlier run had the same fault and no refusal.
- **38 blobs outlasted the clean-up,** and were no leak. A submit sent before its dataset was whole timed out
  while a named host was paused. It was applied as the host woke, by when the last part had arrived, and its team
  never learnt the job's name. That is the limit "No answer". The job passed `eshuf verify`, and 20 s after its
  removal no blob was left.

## A load that gave up on a full disk

A small rehearsal of the next run, at `415504e`, had three machines, 24 workers and three teams. Its 577 jobs
and 2,264 reads held one violation, of promise 11. With one machine's disk full, `dataset add` gave up after
0.5 s, because its list of blocks could not be stored on three machines. A large cluster hides this, since it
has a machine to spare. Since `2516068` a load waits out full disks as it does other faults.

## The check after the fixes

This run, at `2516068`, had 7,834 jobs, 39,583 reads and no violation, and no worker passed 54.4 MB. It had the same load
and the same 23 kinds of fault in the same order, and was run once. The 800 workers were on 25 machines
instead of 100, so a machine's fault hit 32 of them, and partitions cut off fewer machines.

- **No address was refused as expired.** In the 36 s that a named host's clock was two hours behind, 541 reads
  over HTTP were served, 28 of them in about the first second. The run at `1c428a2` also had no refusal, without
  the fix (`4e202b7`), so one pass says little about that race.
- **The workers' peak no longer rose late in the run.** The highest was 54.0 MB before the first power loss of
  all and 54.3 MB at the end, against 55.5 and 65.1 MB. The machines differ too, so this does not show how much
  of that is the code's doing.
- **The full disk did not test the fix above,** as 24 machines had room. `tests/test_faults.py` has that case.
- **Nothing was left over:** no job of a lost answer, and no blob within seconds of the last removal. The logs
  show five processes that ended, which are the five that were killed singly, and no `repair_failed`.

## Checking what the first checker left out

For 0.2.0 an epoch commits on one copy, the healer deletes and moves copies, and records are compressed.
Each of those can lose data in a way that the checker did not exercise. It also had no drains, restores,
retention or export, and all its records came from one buffer of random bytes.

- **A drain is tested by losing more than the drained machines.** With three copies, stopping one drained
  machine shows nothing, even if the drain did nothing. So three machines are drained, and they and two
  others are destroyed the moment that `drain --wait` returns. As a control I left out the wait, on eight
  machines: 84 blobs were lost, and the checker gave 83 violations.
- **A restore holds the clients back.** A restore rightly forgets what came after the backup. I could have
  taught each check to excuse that, but every excuse can hide a real loss. Instead no request is made between
  the backup and the restore, while jobs, healing and faults go on. No check had to change.
- **Retention has an earliest and a latest time,** like a removal without an answer. A submission whose
  answer was lost counts as a possible later epoch. Each series has three bystanders: another seed, another
  mixture, and the same seed without `keep_last`.
- **An export is read while it is written,** and what is there is recorded as an ordinary read that claimed
  to be whole. The older checks of bytes then cover "whole or not at all" and "the manifest comes last".
- **Half of the parts are made-up words,** so datasets are compressed, plain, or some of each. The counts
  say how many jobs really moved compressed records, waited for space, or lacked spares at a fault. My
  first "tight" disks made no job wait at all, which only that count showed.

Two alarms were the checker's own. An expiry came two hours late after a clock had been two hours ahead.
That is meant, since an expiry is set by the fastest clock and judged by the slowest, and the promise now
says so. And a list of segments was empty, for a position past the end of a tiny mixture.

### An all-clear that was false

One random mix of faults, on eight machines in namespaces, lost 12 blobs for good. All machines had been
killed, and two had come back with empty disks. My script waited until `/v1/healing` had shown nothing
missing for three seconds, as an operator would, and then destroyed two more machines.

Nothing had been healed yet. In a small reproduction, with 92 of 135 block copies on the disks, the report
showed zeros for 9 s after the restart, and `eshuf health` exited with 0 for 13 s, until healing was done. The
same fault had passed several times before, when no second loss followed so soon. Since `f34a4fc` the report
says whether it is current, and a copy that is away is a problem for `health`.

### Runs in namespaces

Each of these had eight machines of two workers, four teams and three to four minutes of random faults:
kills, pauses, partitions, blackouts, tight disks, two machines destroyed, drains and restores. They were on
commits between `da2214f` and `089f402`. Three more runs are left out: the one above that lost data, and two that
faults in my own scripts ended early.

| faults | jobs | lacked spares at a fault | waited for space | restores | reads | violations |
|---|---|---|---|---|---|---|
| 16 | 1,728 | 54 | 0 | 0 | 5,294 | 0 |
| 14 | 1,260 | 34 | 23 | 0 | 3,985 | 0 |
| 7 | 1,143 | 16 | 6 | 1 | 3,415 | 0 |
| 11 | 1,397 | 35 | 0 | 1 | 4,152 | 0 |

### The largest run

The check with 800 workers on separate machines was scripted, but no machines could be had. So this version
has met no real power loss, and its workers' memory at that size is not checked. Instead, 200 workers and 30 teams ran
on 8 cores, at a load average of up to 234; there were 1,976 jobs and 6,521 reads, at `cebdc2a`. Healing took 80 to 150 s there,
so the time ran out before the partitions, blackouts and tight disks that were also planned.

It found one violation. A job was submitted seconds after the restore, on a dataset whose document had been
replaced since the backup. The job gave up on the old document after 31 s, and failed. One second later the
healer found the new one, 38 s after the restore, where the manual said at most 20 s. The job's patience and the
healer's search are separate clocks. Since then a job searches for its dataset itself.

### The simulator's long sweep

At `b3238f5` all 15 planted bugs were found in 2,000 seeds. The rarest, deleting during a load, failed only
three of them. At `92bb138`, 2 of 100,000 seeds failed:

- In seed 5058 a job did not end. A spilled range was read in one step that could not be stopped, which took
  67 s on a slow disk. `3c1485f` fixes that.
- In seed 77421 a document was confirmed on one machine instead of two. A restarted coordinator compares the
  machines that it hears, drained ones included, with a remembered count that leaves them out. `6e68f24`
  fixes that.

At `3c1485f` the first 20,000 seeds passed; the rest were not run again.

An earlier sweep of 12,000 had one failure. Flipped bits had destroyed every copy of a block and of an epoch's
document, and the healer then tried to shuffle that epoch again every 20 s without end.

## After the rewrite of healing, deletion and scheduling

The checker already had holdouts by content, and submitted jobs the moment that a restore ended; it now counts both.
Three things were missing: a token revoked between a backup and its restore, an export repeated after a shard was deleted
or cut short, and a drain beside a reboot. The faults of the last large run had been in a script that was not kept, so they are
now in `checker/drill.py`. Each run below was made once, with 200 workers and nine faults.

| commit | disks, cores | jobs | large | within 20 s of the restore | holdouts by content | exports repaired | reads | HTTP answers of 503 | violations |
|---|---|---|---|---|---|---|---|---|---|
| `0887aa4` | one shared disk, 10 | 1,398 | 0 | 54 | 98 | 168 | 4,972 | 18% | 0 |
| `3b65ccb` | memory, 14 | 2,346 | 14 | 237 | 183 | 170 | 7,257 | 5% | 0 |
| `f2f6cbd` | memory, 14 | 5,230 | 32 | 886 | 396 | | 14,789 | 1% | 0 |

Other work shared those cores to a varying degree, so the rows do not compare speed.

- **The new probes can fail.** As a control, the drill ran on 0.2.0, without the requests that it does not know. All three
  coordinators accepted the revoked token after the restore, and damaged exports stayed `failed`. That run was stopped
  while its teams were still repeating them.
- **The first run never reached the queue for large jobs,** which begins at 400 MB on this cluster. Two teams were added for
  it. Even so only three large jobs were under way at a fault in the two later runs, so that part is thinly checked.
- **A quarter of the first run's requests got 503 for minutes,** also between faults: they had waited 4 s for one of a coordinator's
  16 calls to etcd. I suspected the new code, but 0.2.0 had the same share on the same cores and disk. The promises allow it. Whether
  etcd lacked CPU or the disk was not looked at.
- **Few cores can empty a test.** Only one worker for each core gets tasks. On four cores, a trial that freezes the fifth
  worker passed because that worker held no only copy. On ten it held 12, and the reader waited 2.8 s.

## One drill for namespaces and for real machines

The drill used to be one process that reached into its namespaces, so a run on real machines needed other code, and
0.2.0 was released without one. Now every machine plays its own part in each step.

| how machines keep in step | verdict |
|---|---|
| a timetable | Not built. A drain took 19 to 97 s. A loss on time, before it has ended, passes the promised two machines and shows nothing. |
| the end of a step on all machines (kept) | Whoever destroys itself also waits for healing, so the next step is safe. |

- **Faults aim at a job that the machines submit themselves.** At first they watched the list of running jobs. A large job
  lasts under a second on 800 workers, and the healer's coordinator took 4 s to answer, so one step needed 130 s and another
  gave up. The same request gives the same job, so each victim submits it, and asks all coordinators at once.
- **Bad sectors come after the drain.** With two thirds of two machines' blobs damaged, a drain of other machines took 97 s and not
  20 s. Each damaged copy that is found makes the healer's report outdated, and no worker counts as drained meanwhile.
- **Seed 5041 of the simulator was the ledger's mistake.** Under an old metadata store, the healer had replaced a dataset's
  document. The ledger counted only the copies of the recorded one, although eshuf takes the successor if that is lost.

Runs of the drill with 800 small workers and with 8 large ones found no violation. Reading the code of waves found two bugs that no
run had met: a smaller worker that joined made a job fail, and the CRCs of open segments grew on the heap with the size of the job.

*The commits 0887aa4, 3b65ccb and f2f6cbd are not in the history. They were joined into 1b4e970, which has the code that was kept.*

## Racks, caches and notice together

The driver, the healer, the placing of copies, workers' states, restores and reading from the source had each been tried alone.
A tester (a model) who wrote none of them recorded 8 or 12 teams' requests under faults, and checked the records against
the guarantees and a reference of the order. Machines were network namespaces on eight cores of one overloaded host.

| runs | cluster | faults | events |
|---|---|---|---|
| 4 | 7 or 10 machines | 68 of the older kinds, among them three restores | 28,845 |
| 3 | 15 machines in 5 racks, with the sources deleted | 36: two racks destroyed, a dark rack, a rack in maintenance, notice | 29,461 |
| 4 | 20 workers, with the sources kept, and 199 caches | 53: 8 workers destroyed at once, a tenth destroyed and forgotten, notice | 39,728 |

No record had a violation. Seven runs were of `65749f0`, three of `cb0ad72` and one of `c020fd7`. After a notice, the nodes that logged
`node_drained` were destroyed, and two more machines with them if all had.

The simulator ran seeds 901 to 10,900 at `65749f0`. Five failed, where 0.3.0 had one in 100,000. None gave a wrong byte.

| seed | what failed | at `c020fd7` |
|---|---|---|
| 2170, 6753 | After a reboot with notice, a copy did not come back, or a load did not end. | They pass. A late notice had left the new run drained (`3902fb2`). |
| 3386 | A job beside a feud gave up its runs again and again. | It passes. The job had followed an outdated list of holders (`c731f5f`). |
| 2611 | A read beside a slow machine did not end within 45 s. | It fails. It is [the slow sole holder](bugs/outputs/slow-sole-holder.md), which was fixed later. |
| 6818 | With `--copies 1`, a read said after 90 s that records were lost. Their only holder was being drained, and rebooting. | It fails, and was [fixed later](bugs/outputs/read-told-of-loss-during-reboot.md). |

At `c020fd7`, seeds 11,001 to 13,000 passed, and so did 200 more seeds of mass losses.

Not checked: S3, changed sources, the resuming of a load, racks of uneven size, and the chances of a loss that `copies.md` gives.
One run of `checker/` through its fault tests, and one of 1,000 seeds of mass losses, were cut off for time and gave no result.
