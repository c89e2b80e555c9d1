# `health` took over two seconds each time, long after an overload

Severity: minor. Fixed in 0.3.0.

**Found by** a developer (a model), with `bench.faults.overload` and 120 jobs. The slowest answer of a run took up to 3.9 s, where 2 s are the aim.

**How it showed.** A run that printed each slow answer had seven in a row, from 5 to 23 s after the overload. All were of `health`, took
2.2 to 2.5 s, and said that copies had not been checked. `jobs` was never slow.

**Cause.** `health` waits up to 2 s for the healer to check a change, so that it passes just after a cluster's start. Beside large jobs
the healer yields, and its check took 25 s. Every call waited in vain.

**Fix.** While a large job runs, `health` says at once that copies have not been checked.

**Test.** `JobsEnd.HealthDoesNotWaitForTheHealerBesideALargeJob` in `sim/jobs_end_test.cc`. It fails on 30 of 30 seeds without the fix.

**Cost.** Beside a large job, `health` fails for a second or so after a harmless restart, where it could have passed.

**Wrong guesses.** A long line for etcd was suspected first. Two versions of the test rested on the dice: a look after a change also asks
every worker what it holds, which takes 5 s beside a hung disk. That wait is needed, and stays.
