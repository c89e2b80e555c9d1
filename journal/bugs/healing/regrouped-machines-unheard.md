# Machines with new names counted twice

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After a restart with other `--machine` names, jobs and loads failed for ten minutes although all
workers ran.

**Cause.** The old names were remembered as machines that had not been heard.

**Fix.** The register goes by workers' ids, so a machine is whatever its workers now say.

**Test.** `Healing.ADrainFollowsAWorkerThatMoves` and `AWorkerThatMovesIsNotMissedWhereItWas`.

**Cost.** None.
