# `health` passed while most disks hang

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With the disks of two of three machines frozen, jobs waited and `health` passed. With one frozen it names that disk.

**Cause.** A stalled disk counts as hung only while most others do not stall, so that a merely busy cluster keeps its workers. `health`
reported only the disks that count as hung.

**Fix.** `health` names every disk that stalls. Where work goes is decided as before.

**Test.** `test_health_fails_while_all_disks_hang` in `tests/faults/test_hanging_disks.py`.

**Cost.** `health` also fails while most disks are so busy that a write of one byte takes 10 s.
