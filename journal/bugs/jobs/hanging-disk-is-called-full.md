# A job beside a hanging disk waited for disk space

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** One of two workers had a disk that hung. A new job never started, and said that too few machines had room for its copies. With the worker dead, the job committed.

**Cause.** A worker whose disk fails reports no free space. Admission counted it as a machine, and so wanted room for a copy on it.

**Fix.** Admission leaves such workers out. If no other is left, the job says that it waits for workers.

**Test.** `RebuildRoom.IsNotAskedOfADiskThatHangs`.
