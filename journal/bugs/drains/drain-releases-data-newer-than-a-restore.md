# After a restore, a drain still released some newer data

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model), after [the first fix](drain-releases-orphans.md).

**How it showed.** An older backup was restored, three workers were drained and wiped, and the newer backup was restored. Its dataset was destroyed, if the older backup
knew it as an upload, or if the workers were rebooting during the drain.

**Cause.** Only orphans were moved, and an upload that the backup knows is none. And only workers that answered showed any.

**Fix.** A drain also moves all blobs of restored uploads, and of restored jobs without an epoch. While any orphan exists, the drain of a silent worker waits. A notice waits for a
worker that has not said what it holds.

**Tests.** `tests/faults/test_drains_after_restores.py`.

**Cost.** To drain a dead worker after a restore, first restore the newest backup or run `eshuf orphans --remove`. Orphans that only silent workers hold needed
[another fix](silent-holders-of-newer-data.md).
