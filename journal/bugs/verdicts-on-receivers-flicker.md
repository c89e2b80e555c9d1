# Verdicts on slow receivers flickered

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
