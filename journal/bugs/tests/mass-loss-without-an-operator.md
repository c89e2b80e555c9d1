# A simulated mass loss waited for an operator

Severity: minor. Fixed in 0.5.0.

**Found by** the simulator, with seed 1000000774, when the planted bugs' seeds ran without a bug.

**How it showed.** "A job does not end." The source's only file had been deleted, and a machine was dead. The job said `no such file, but m3w0 may have its mount`.

**Cause.** The scenario was wrong. An empty folder looks like a missing mount, so a job waits ten minutes for silent workers, as the manual says. The scenario allows two.

**Fix.** Its operator drains the dead machines, but only while the source's folder is empty. The limit is the same, and the job must still fail with the file's name.

**Test.** The first 2,000 seeds of mass losses pass. `reread-from-the-wrong-record`, `shelved-too-late` and `source-believed` each fail one of the first four.
