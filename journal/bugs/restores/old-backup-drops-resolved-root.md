# A backup from before the upgrade loses the roots that the upgrade resolved

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model), in the fix that [gives old roots their real paths](../operating/upgrade-voids-linked-root.md).

**How it shows.** After that backup is restored, the team has no root, and its in-place jobs are refused. The manual said that the root stays as it was typed.

**Cause.** The upgrade replaces the typed root by the real one, which withdraws the typed one, and a restore brings back nothing that was withdrawn.

**Fix.** The upgrade also revokes a hash of the typed and the real path together, and gives the real root the id 0. A restore resolves the typed root again, and takes the result only if it finds that hash.
So a link that has changed since moves no root, and a withdrawal of the real root holds. We had thought that hashes could not carry a path, but they need only confirm one.

**Test.** `tests/faults/test_restored_roots.py`.

**Limits.** An upgrade by 0.3.0 or 0.4.0 left no such hash, so give those roots again.
