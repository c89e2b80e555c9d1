# The tests' teardown could kill an unrelated process

Severity: minor. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** Once process ids had wrapped, the harness killed whatever had a dead worker's id.

**Cause.** It knew a process by its id alone.

**Fix.** `Process` also compares the start time.

**Test.** Shown by hand, by giving a dead worker's id to another process in a namespace.

**Cost.** None.
