# Verdicts on slow receivers flickered

Severity: minor. Fixed in 0.4.0.

**Found by** `WavePace.AReceiverAtTwoThirdsOfTheSpeedDoesNotSetThePace`, which failed after c431aea9 had moved some calls by a millisecond.

**How it showed.** A job in waves began and called off the same second attempts two or three times, and took 75 to 80 s in place of 67. Its bytes were right.

**Causes.** Pulls end in bunches, so a slow task seems to keep up for a review or two, and one such review took it back. And a task that
had really recovered was soon late again, because its measure still held the time that it had lost before.

**Fix.** A task must keep up for 2 s, and is measured afresh once it is taken back.

| of 16 seeds, how many break the bound of the test with | a steadily slow receiver | a hiccup |
|---|---|---|
| before | 4 | 12 |
| it must keep up for 1 s | 1 | 11 |
| for 2 s | 0 | 4 |
| and is measured afresh | 0 | 1 |

The hiccup of 6 s now costs 4.0 to 7.0 s, and the test allows less than 7. In six trials of each fault of `fault_times --bed deep`, the worst hiccup went from 65.0 to
64.0 s, the worst slow cores from 88.6 to 80.8, and the worst narrow link from 73.1 to 74.9. Killed machines, slow links and slow disks cost the same as before.

**Tests.** Both in `sim/wave_pace_test.cc`, unchanged.

## It still flickered

Over 20 other seeds, each of the two tests broke its bound in 4.

- **Progress was counted in whole pulls,** of which 40 are under way. When measuring began afresh, those that were nearly done made a slow receiver seem as quick as the others for 3 s, and it was
  taken back. Tasks now also report what has arrived of the pulls under way. One rule then tells whether a task keeps up, where there were two. A receiver at two thirds of the speed takes 65.7 to 68.3 s, where it took up to 73.3.
  The same noise had made three machines with equally slow links take one another for late. They still do in one of 14 runs.
- **A worker that had recovered made no runs until it was taken back.** So it had to pull a seventh more, over the link that the whole job waited for. It now makes runs as soon as it keeps up. The hiccup costs
  4.4 to 7.1 s, where it cost up to 7.8. The link itself loses 5 s, and the spread comes from which range of cells that worker has, so one of 25 seeds still breaks the bound.

Three things failed. With the exact measure for a first verdict too, that came 4 s later, and the slow receiver took up to 70.5 s. Only pulls that have ended let a wave close, so those still say how much a task holds up the others.
A wider window for the task that is behind gained nothing, since its link was full already. And when a late receiver went on making runs, it slowed the others until it seemed to keep up: 67 to 82 s.

These are the medians and worst of four trials of `fault_times --bed deep`, in virtual seconds. The later build also has [the longer slack for jobs](long-stalls-stop-all-jobs.md) and unrelated changes. Why slow links and slow cores
cost more in some trials has not been traced.

| fault | before | after |
|---|---|---|
| none | 59.1, 59.6 | 59.7, 59.8 |
| killed | 77.3, 83.7 | 78.2, 84.8 |
| link at two thirds | 77.2, 81.9 | 75.3, 80.5 |
| slow link | 75.1, 81.9 | 80.1, 90.8 |
| slow disk | 78.1, 97.2 | 79.1, 95.5 |
| slow cores | 75.1, 91.8 | 86.7, 93.3 |
