# The new exchange, checked under load

## The problem

The exchange was redesigned around splits, and workers gained several disks. Each had been tested by its author, mostly in the simulator. The drill had no
step that made a driver split a task, and no machine with two disks. No planted bug lay in the new code, and the 45 older ones had not been run since.
An independent tester (a model), who wrote none of that code, listed the manual's promises again and checked them.

## What the drill gained

| step | fault | how the record shows that it struck |
|---|---|---|
| `stall` | A third of the machines pause for 1 to 9 s, again and again. | `worker_late` and `worker_silent` in the logs. |
| `split` | Two links are capped at 16 and 48 Mbit/s, and a machine runs a tenth of the time. A metadata host reads its own log every 10 ms, and is killed at a `task_split`. | The fault is called `in mid-split` only if the frozen driver's log has that split and no `job_left`. |
| `churn` | During three large jobs, a third of the machines get notice twice and join again empty, while two others are destroyed. | `node_drained`, and a census of the disks afterwards. |
| `lose-disk` | In a large job, one of a worker's two disks gives EIO and is replaced, and one of another's hangs for 30 s. | `disk_dropped` twice, `disk_back` once, and a census. |

In one such death, the driver logged that a worker "gives up 15 of 16 cells", and was killed before the worker had heard of it. The next driver began 1.8 s later,
and the worker logged `range_narrowed` 0.6 s after that. The epoch was right.

## The runs

The drill had 13 teams, three metadata hosts and ten workers of 72 MB in network namespaces, with datasets of up to 83 MB. The second recorder is that of
[operating-checked](operating-checked.md), with eight teams on ten nodes. It adds power cuts, rolled-back disks, wrong clocks and restores that hold no client back.
The machine's load was three to nine times its cores, so no time here is a measurement.

| code | recorder | requests or events | committed jobs | faults | drivers killed in mid-split | restores | broken promises |
|---|---|---|---|---|---|---|---|
| `85a56609` | the drill, with a storm and two lost racks | 68,128 | 5,088 | 61 | 1 | 1 | 0 |
| `85a56609` | the second | 5,865 | not counted | 8 | not aimed at | 2 | 0 |
| after `f58e50c4` | the drill | 37,376 | 1,788 | 46 | 4 | 1 | 0 |
| after `f58e50c4` | the second, twice | 16,495 | not counted | 27 | not aimed at | 4 | 0 |

Neither drill took the older steps from `restart` to `lose-drained`, nor `notice`, `maintain`, `outage`, `lose-tenth`, `watch` or `reboot`, and neither had `--cache`.

**A false alarm.** After the first drill's restore, the healer reported one lost blob for five minutes. A backup had caught a dataset while it was being loaded, and its team had
later removed it. So it came back withheld and without data, as the manual says, but among the `uploads`, where the checker's team did not look. The tester removed it and one
other by hand, and the drill went on. The team now looks there too.

**Not explained.** Confirming about 14 teams took 35 s in the first drill and 128 s in the second, while etcd sometimes gave no answer in 4 s.

**The release's code,** `8046d95b`, was checked by another model, with seed 16508. The drill (35,184 requests, 2,415 committed jobs, 41 faults) and the second recorder's run of all faults (9,295 events) broke no promise.
Its run of restarts and restores **failed**, with 31 violations in 6,514 events, and reached no restore. It wiped a voter's disk while a restarted member was still a learner, which costs the quorum, as
[the manual](../docs/operating.md#restarting-metadata-hosts) says. A repeat with that seed lost it too. 18 violations are of that outage. After ten minutes the tester ran `vote-empty`, and the other 13 are 401s of the teams that it closed.
None is a wrong byte or a loss. One thing lengthened the exposure, as read from the logs and the code: `IsAmongFirstToResume` counts a learner as a voter, so the second voter waited 10 s before it resumed. That is not changed.

## Planted bugs

All 45 older ones were found. The seeds and tests that found them passed without the bugs. Twelve new ones lie in splits, reads of wanted records, acknowledged
pieces, notices, the commit and several disks. Four escaped the check that was first tried:

| bug | why it escaped | what finds it now |
|---|---|---|
| `commit-only-counts` | A commit's proof matters only beside a second bug, and had no test of its own. | `ExpectedOutput.RefusesOtherRecordsOfTheSameCountAndSize` |
| `split-lost-with-its-driver` | In `MidSplit` the heirs outlive the driver. With dead heirs it still escaped, since the donor was slow and a second split handed on the same cells. | `Split.CellsWhoseHeirsDieWithTheDriverGetNewOnes`, whose donor recovers. |
| `heirs-read-everything` | No test bounded the reads after a loss. With records of 1 kB the bug only raises them from 2.3 to 2.5 times the data. | `Waves.HeirsOfAWorkerThatIsLostLateReadOnlyTheirOwnRecords`: 1.75 against 2.2 with records of 30 kB. |
| `dropped-disk-still-counts` | It passed 600 seeds and `SeveralDisks`. | An existing unit test, `TwoDisks.ADroppedOneCostsOnlyItsOwnBlobs`. |

## A changed test

`test_a_load_that_fits_outlasts_a_killed_one_of_its_part` now sends 140 MB in place of 150. The fix of `511e573a` was taken back by hand on today's code: workers
counted by part, and the coordinator charged the gain. Both cases then failed in each of two runs, with either size, and at the same assertions. So it is as strict.
