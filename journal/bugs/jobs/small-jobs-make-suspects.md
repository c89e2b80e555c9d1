# Small jobs in a crowd made healthy workers suspects

Severity: minor. Fixed in 0.4.0.

**Found by** a run of 29 small jobs beside a large one on [the deep bed](../../deep-bed.md).

**How it showed.** All jobs avoided a sound worker for about 20 s. The simulated bed shows that only if one machine's link or disk stalls for a moment.

**Cause.** A job in waves forgives a worker that is late with its runs once. A job of one wave did not, and in a crowd some such job meets every hiccup.

**Fix.** In a crowd, the first such verdict is a warning that makes no suspect. With stalls of 2 s, suspects came in 1 of 12 simulated trials, and before in 4.

**What it gained.** No time: the large job took 76 to 80 s either way. So suspects are not why the simulated bed misses 77 s. With a machine that stays slow, it took 86 to 94 s, and before 82 to 94.
Two jobs that meet the same stall still make a suspect.

**Test.** `LateRuns.InACrowdThatTakesASecondJob`.
