# An export failed at once while its only possible writer stalled

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Only one worker could write the target, and its own disk stalled for 25 s. The export failed with the others' refusal.

**Cause.** The fix that keeps work from workers whose disks hang also left them out when it counted whether all had refused.

**Fix.** They count again, so the export waits for up to two minutes.

**Test.** `test_an_export_waits_for_its_only_writer` in `tests/faults/test_stuck_workers.py`.

**Cost.** Beside a hung disk, an export that all others refuse fails after two minutes.
