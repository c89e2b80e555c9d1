# On evenly slow links, workers are taken for late

Severity: minor. Fixed in 0.6.0.

**Found by** the simulator, in 1 of 14 runs with three machines, and by an independent tester (a model), whose job on links of 4 Mbit/s did 79% of its cells twice. The bytes were right.

**How it shows.** With small blocks, it had become as rare as 1 run in 130. With blocks of 2.5 to 8 MB, on links of 200 to 500 kB/s, three machines did it in most runs, and then took up to twice what their links need.

| cause | now |
|---|---|
| A task's drag was all its time since it was idle, less what its progress would take at the others' pace of the moment. A bunch of pulls that ended 0.1 s sooner on the others thus made 2.5 s of drag. | The others' pace over that same time counts too. |
| Drag counted only pulls that had ended, and a quarter of the job was in pulls under way. | Those count, as far as they are worth more than a second. |
| Paces faded within 8 s, while one pull took up to 50. | They last at least as long as the pulls. |
| Until a few pulls had ended, a source was late if it did not answer within 0.6 s. | Not while most pulls are arriving and have taken as long. |

**What failed.** I first excused a drag of two waves. That left 5 of 48 shapes of job with a wrong verdict, where the present rules leave one. It would also have delayed right verdicts in large clusters, whose waves are long but whose pulls are short.

**What remained.** With blocks of 4 MB on the slowest links, one run in three still had a wrong verdict, since a third of each task's pieces are its own worker's and come in bursts.
[Splits](../../splits.md) then replaced these rules. They count how uneven a worker's progress has been, and allow for those bursts.

**Cost.** Where pulls take over a second, a slow worker is found later by about that time. The tester's run was not repeated on real links.

**Tests.** `SlowLinks.Long*` and `SlowLinks.PullsOfAMinuteMakeNoReceiverLate`.
