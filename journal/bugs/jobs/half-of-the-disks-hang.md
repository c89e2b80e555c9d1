# A job in waves waits for minutes if half of the disks hang

Severity: minor. Open.

**Found by** an independent tester (a model), on real processes with one hanging disk of two, and two of four.

**How it shows.** In the simulator, a job on four workers takes 1.5 s. With one hung disk it takes 9 to 23 s, and with two 95 to 298 s, over eight seeds. Another run had not ended after 300 s.

**Cause.** `Speeds::Compare` takes a stall as usual once a third of the workers have had one as long, so the hang becomes its own measure. In a job of 105 s, the usual stall grew to 46 s and the timeout to 77 s,
and a split had to gain 42 s. The links stood idle for the last 55 s before the split, although the workers had long reported that their disks hang.

That is not all of it. A trial build that asked for two thirds of the workers still took 18, 80 and 88 s over three seeds. Nor does it explain one disk of two, which took 19 s in the simulator.

**Test.** `OpenBug.TwoHungDisksOfFourCostAtMostTwiceAsMuchAsOne` in `sim/wave_pace_test.cc` is expected to fail.
