# Workers that hardly run set a job's pace (open)

**Found by** an independent tester (a model), who stopped two of five workers for 250 of every 265 ms. They had 32 MB each and links of
10 MB/s, and shuffled 240 MB. The bytes were right.

**How it shows.** These are single runs on a busy machine, in seconds. In the second of each pair the driving coordinator was killed after 2 s.

| input | the exchange with barriers | with splits |
|---|---|---|
| stored | 28, 18 | 41, 36 |
| in place | 42, 41 | 70, 45 |

In the simulator, three machines shuffle 60 MB in 17 s. With two such workers beside them, they take 41 s.

**Cause.** It is not established. The two answer often enough to be seldom late, so they keep a share on both sides. In the jobs in place,
each sent a sixth of what a healthy one did, and kept a fifth of its cells. In the simulator, the first split comes after 19 s.
One guess is that a pull from them costs a whole stop however small it is, so that a smaller share hardly ends sooner.

**Test.** `OpenBug.WorkersThatHardlyRunDoNotSetThePace` is expected to fail.
