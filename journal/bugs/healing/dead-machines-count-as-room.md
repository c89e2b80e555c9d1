# The last free space of a dead machine counted for ever

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Four machines had one `--rack`, and one died. Twice as many epochs then started as two more losses left room for. And if one of three machines died with a full disk, all jobs waited until it was drained.

**Cause.** Workers that had been silent for a minute were left out of [the account](../../room-for-rebuilds.md) only if more than N racks remained, since one of them might come back and be the only survivor.

**Fix.** They are always left out, for jobs, loads and copies alike, unless they are in maintenance.

**Test.** `RebuildRoom.IsNotOnADeadMachine` and `RebuildRoom.IsNotAskedOfADeadMachine`.

**Cost.** A machine that comes back after a minute is like one that joins. If it is the smallest of three, it may lack the room for the epochs made meanwhile, and `health` says so.
