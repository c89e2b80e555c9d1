# Drains went by name

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A draining worker came back at another address, and `drain --wait` said that it could be stopped
although no copy had moved. A replacement under the old name inherited the drain, so a dataset had one copy while
`health` passed.

**Cause.** A worker's name is made of its address, and a drain was kept under the name.

**Fix.** A drain is kept under the worker's id, and the command waits by that. The healer converts the drains of earlier
releases.

**Test.** `Healing.ADrainFollowsAWorkerThatMoves`, `AReplacementDoesNotInheritADrain` and
`TheMachinesAndDrainsOfAnEarlierReleaseStillCount`.

**Cost.** A worker whose folder is emptied during its drain must be drained again; the command says so.
