# A disk that was replaced during maintenance was never healed

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A worker came back from `maintain` with an empty folder. Its blocks kept two copies until the time was up, and
two more losses destroyed the dataset.

**Cause.** Maintenance goes by a worker's id, and commands go by its name. The old id stayed in maintenance, where no command
reached it.

**Fix.** A worker is in maintenance only while it is in the register, which it leaves when another takes its name. Its copies are
waited for only while it is away, and not if it is heard and fails to answer.

**Tests.** `Maintenance.EndsForADiskThatIsReplaced`, with and without a restart of the coordinators.

**Cost.** None.

**What else was tried or weighed.** Asking whether the roster calls the worker replaced is not enough: a coordinator that starts
later has never heard of the old id.
