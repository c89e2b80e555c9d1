# What testers made of the first fixes after 0.4.0

Ten independent testers (models) reported 97 bugs. Three of them tested 0.4.0, and found 38. The other seven tried to break the fixes, and about half of
their finds were caused by a fix. One of those lost data, so [that part of its fix was taken back](bugs/jobs/long-stalls-stop-all-jobs.md).

Two recorded runs under about 60 faults each, with 34,479 and 18,682 events, showed no loss and no wrong byte. The second showed the false 401 before a restore,
which was fixed afterwards. No recorded run has the last fixes.

## Changed tests

- A test of stopping the whole cluster was eased to fit a fix, a test of healing gained a pause, and a test of Fabric gained a call that hid a bug. Testers noticed
  all three, and they are as strict as before again.
- Two tests of ranks are less strict. Ranks may no longer read two datasets in different orders, or two batches alone, since ranks on different copies make the same calls.
- The test of a part beside another's leftovers now requires success, but has no recorded part and waits for three requests, not for 40 s.

## The second ten testers

Three tested the code after those fixes, and found 29 bugs. Seven tried the next fixes, and found 54, of which a fix had caused about 30. One of those lost data: a node
took a maintenance that had just ended for a reason not to drain. Six recorded runs with 53,916 events showed no loss and no wrong byte. The checker that they began with
tied a withheld dataset to a later load of its name after a restore, and was mended first.

A mistake of ours weakens their comparisons. The programs that they were given as those from before the fixes were really 0.4.0's. So where a tester says that a fix caused a bug,
it has shown that 0.4.0 lacks it, and has picked the commit by reading.

## The third eleven testers

Three tested the code after the second fixes, and found 22 bugs, of which two lost data. The others tried the next fixes. A new rule for ending notices lost data in five ways,
which two testers found in turn and no release had. Keeping 0.4.0's coordinators out took two attempts. Two recorded runs before those fixes, with 21,938 events, showed no loss and no wrong byte.
Nor did six after most of them, with 44,336 events and 79 faults.

Testers called these tests less strict than before, and they stay so:

- The simulator gives a load on the slowest links more than 45 s.
- The test of slow dictionaries had four seeds and not twelve, and allowed two silences. It was mended later, and its bug is still open.
- Two tests of trainers have other set-ups, since the old ones are now refused. Seven restores are given `--machines`.
- A node in maintenance now waits for hosts that have crashed, and a stop beside a dead node has 30 s more.
- The open tests of repairs, of surplus copies, of quick returns and of a notice after stalls became smaller ones, partly in the simulator. They passed once in their old form.

## The last fifteen testers

They tested the code that became 0.5.0, and each round of its fixes. The rule for ending notices lost data in eight more ways, which four of them found in turn. No release had that rule.
Every version of it has been broken by the next tester, each time with a rarer fault, so expect more there. One found an older loss: disks whose syncs hang still counted as holders.
Others found four ways in which a restore undid a withdrawal, and seven in which a copy of a dataset passed for a new source.

| code | runs | events | faults | result |
|---|---|---|---|---|
| efee294e | 4 | 41,570 | 93, with dead, read-only and full disks | no violation |
| 4cc077f4 | 13 | 111,725 | 236, with 16 restores, 33 losses of racks and 22 wrong clocks | four violations, all within seconds of a `vote-empty` on a stale member, which the manual says loses writes |
| e2a97f2d | 6 | 43,337 | 67 | no violation, and one false alarm about `--keep-last` |

The second tester's checker also gave 37 alarms that it traced to its own harness or to right behaviour, and noticed all 14 changes that it planted in a record.

The planted bugs were run at ba23eb1a, and the output of the last ten was lost. About 32 were seen to be caught, and none to be missed. Three more needed a mended seed of mass losses, and were caught at 0d23d4ea.

Reviewers called these tests less strict, and they stay so:

- In a simulated mass loss whose source's folder is empty, the operator now drains the dead workers. The job waits for their mounts by design.
- A changed file under its old name in another folder is refused only without `--new-sources`.

They found others less strict, which were mended: those of slow dictionaries, of a folder's carry, of orphans, of a widened root, and six cases of takedowns by path.
A developer (a model) who had not written them read the new test of room for rebuilds, and two changed tests of a bookmark's first save. The first is as strict as before. The other two now have the run ask for its
epoch, and the set-up that they had before is now refused, which a new test requires.

## Not traced

- `WavePace.AHiccupCostsAboutItsLengthAndMarksNoWorker` misses its bound in 1 of 25 seeds, and later by 0.05 s in 1 of 12.
- In 2 of 9,000 seeds, a job or a read beside a slow or badly linked machine passed the simulator's bound. In one of 5,000 earlier ones, the removal of a dataset never ended. None of that showed in 25,000 later seeds.
- On a busy host, no notice of 10 s ended in time, where 0.4.0 managed three of seven. A notice now also waits for running loads.
- Once, the checker got a 403 just after workers were killed. Another test's cluster had probably taken a dead worker's port.

## Leads

- Notices under cuts in one direction are untried. So is a lone leaver beside a paused load that knows only that worker.
- A restore listed a replaced worker as silent once its successor had moved. After `orphans --remove`, the drain of a short-lived worker still waited for newer data. Each was seen once.
- After an upgrade on a full disk, a node's settings stay at the old version, so 0.4.0 may not refuse its folder.
- A reader's rebuild that waits for a slow store may hold up other rebuilds and drains. An old shelf may point a moved cache back at its old path.
- A load that a restore ends is told that it was removed or idle. A node in maintenance logs `node_drained`, though it has moved nothing.
- A node that is paused for 30 s may count that as the others' silence.
- `gather_for_metrics` may cut real rows with `tail="short"`, or with a `collate_fn` that filters.
- Teams of one name from 0.4.0 share one mark of removal. `team tokens` lists tokens that a new secret has voided.
