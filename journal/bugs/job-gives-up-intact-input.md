# A job can give up input that would have come back (open)

**Found by** the simulator, once it no longer excused every failure after long trouble.

**How it showed.** In one seed, both disks of a one-machine cluster failed every read for 150 s. In two others, with
`--copies 1`, the only holder of a block was being drained, and rebooted for over 90 s. The jobs failed, and the data was intact.

**Cause.** A job waits without limit only for a silent holder that still counts. A disk that fails reads for a while looks like
[one that always will](unreadable-block-hangs-a-job.md), and a drain is also how an operator
[gives a silent worker up](job-fails-after-long-absence.md).

**Fixed for the reboot.** The two meanings of a drain differ in whether the worker has been heard since. If it has, its blobs are awaited for ten
minutes of silence. The cost is that a job whose block is really lost, and lists such a worker, fails that much later. A coordinator that has restarted
during the silence does not know the difference, and waits 90 s.

**Not fixed for read errors.** Without the limit, a job whose input is really gone would never end, and would not say so. Nothing is lost, and
the same request works once the holder is back.
`Losses.AJobEndsIfNoCopyOfABlockCanBeRead` and `JobsEnd.AJobFailsOnceTheHoldersThatItAwaitsAreDrained` require this end, so a cure
must tell those faults from these.

**Tests.** `JobsEnd.AJobOutlastsALongRebootOfHoldersThatAreBeingDrained` passes. `OpenBug.AJobOutlastsMinutesOfReadErrors` is expected to fail.
