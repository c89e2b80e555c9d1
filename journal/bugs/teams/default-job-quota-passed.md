# The default quota of jobs was passed

Severity: minor. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A team without `--max-jobs` sent 1,300 submissions to three coordinators, 100 at a time. 1,243 were
accepted, of 1,000 allowed.

**Cause.** Each coordinator counted the jobs on its own copy of the board, which lags. Only a quota that was set made
submissions take turns.

**Fix.** The transaction that creates a job takes one of the team's 1,000 slots. A slot is free once its job is off the
board, so nothing has to release it. Making all teams take turns would have been simpler, but nearly three times as slow in a
burst ([one-team-and-the-others](../../one-team-and-the-others.md)).

**Test.** `Access.TheDefaultQuotaOfJobsIsExactAtSeveralCoordinators`.

**Cost.** A submission reads one or two more keys, and near the limit it lists the slots and the board. A team has up to
1,000 more keys.
