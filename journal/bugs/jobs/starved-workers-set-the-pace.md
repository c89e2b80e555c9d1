# Workers that hardly run set a job's pace (open)

Severity: minor. Open.

**Found by** an independent tester (a model), who stopped two of five workers for 250 of every 265 ms. They had 32 MB each and links of
10 MB/s, and shuffled 240 MB. The bytes were right.

**How it shows.** These are single runs on a busy machine, in seconds. In the second of each pair the driving coordinator was killed after 2 s.

| input | the exchange with barriers | with splits |
|---|---|---|
| stored | 28, 18 | 41, 36 |
| in place | 42, 41 | 70, 45 |

In the simulator, three machines shuffle 60 MB in 17 s. With two such workers beside them, they took 41 s, and take 35 s with [rounds of splits](../../rounds-of-splits.md).

**Cause.** For the first 6 s the two seem as quick as the others, since they copy their own pieces, which are a fifth of all. They show a third of the median speed only after 10 s, and are split at 12 s.
The disks bind in this job, so reading the waves again for the heirs takes another 15 s. They also stay senders. A worker could tell the driver at once for how much of the time it runs; that was not tried.

**Test.** `OpenBug.WorkersThatHardlyRunDoNotSetThePace` is expected to fail.
