# `health` passes while most disks hang (open)

**Found by** an independent tester (a model).

**How it showed.** With the disks of two of three machines frozen, jobs waited and `health` passed. With one frozen it names that disk.

**Cause.** A stalled disk counts as hung only while most others do not stall, so that a merely busy cluster keeps its workers. `health`
reports only the disks that count as hung.

**Not fixed,** for lack of time. `test_health_fails_while_all_disks_hang` is expected to fail.
