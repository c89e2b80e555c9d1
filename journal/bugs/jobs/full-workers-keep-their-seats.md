# Full workers kept their seats

Severity: failure. Fixed in 0.3.0.

**Found by** a developer (a model), in a test of full disks.

**How it showed.** On a host with more workers than cores, a job gave way without end while some disks had ample room.

**Cause.** Only one worker for each core gets tasks, and those were always the same, however full their disks.

**Fix.** A worker that has no room for a task leaves its seat to the neighbour that was full longest ago, or never.

**Test.** `JobsEnd.AFullWorkerLeavesItsSeatToANeighbour`.

**Cost.** On nearly full disks, a job has more sources to pull from.
