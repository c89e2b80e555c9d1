# Default memory ignored `memory.high`

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model), by reading.

**How it showed.** Under systemd's `MemoryHigh`, workers took a default `--memory` above the limit at which the kernel
throttles them. Under cgroups of version 1, CPU quotas were ignored.

**Cause.** Only `memory.max`, `cpu.max` and the memory limit of version 1 were read.

**Fix.** `memory.high` and `cpu.cfs_quota_us` count too.

**Test.** `Machine.MemoryAndCoresAreHeldToTheTightestGroupAbove`, on files that imitate the kernel's.

**Cost.** None.
