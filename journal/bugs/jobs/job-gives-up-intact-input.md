# A job gave up input that would have come back

Severity: failure. Fixed in 0.5.0.

**Found by** the simulator, once it no longer excused every failure after long trouble.

**How it showed.** In one seed, both disks of a one-machine cluster failed every read for 150 s. In two others, with
`--copies 1`, the only holder of a block was being drained, and rebooted for over 90 s. The jobs failed, and the data was intact.

**Cause.** A job waits without limit only for a silent holder that still counts. A disk that fails reads for a while looks like
[one that always will](unreadable-block-hangs-a-job.md), and a drain is also how an operator
[gives a silent worker up](job-fails-after-long-absence.md).

**Fixed for the reboot.** The two meanings of a drain differ in whether the worker has been heard since. If it has, its blobs are awaited for ten
minutes of silence. The cost is that a job whose block is really lost, and lists such a worker, fails that much later. A coordinator that has restarted
during the silence does not know the difference, and waits 90 s.

**Fixed for read errors.** Each worker tests its disk every few seconds, by writing a file and reading it back. Errors from a disk that fails
that test say nothing about any one block, so its worker now counts as absent. The job waits for it, names it, and stands aside. A block that
cannot be read from disks that pass their test has a bad sector, and still ends the job after 90 s.
The cost is that a job whose only holders have dead disks, under running workers, waits until an operator drains or replaces them.

**Tests.** `JobsEnd.AJobOutlastsALongRebootOfHoldersThatAreBeingDrained`, `JobsEnd.AJobOutlastsMinutesOfReadErrors` and
`JobsEnd.AJobWaitsForFailedDisksUntilTheirWorkersAreDrained`.
