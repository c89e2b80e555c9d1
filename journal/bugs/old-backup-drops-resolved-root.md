# A backup from before the upgrade loses the roots that the upgrade resolved

**Found by** an independent tester (a model), in the fix that [gives old roots their real paths](upgrade-voids-linked-root.md).

**How it shows.** After that backup is restored, the team has no root, and its in-place jobs are refused. The manual said that the root stays as it was typed.

**Cause.** The upgrade replaces the typed root by the real one, which withdraws the typed one, and a restore brings back nothing that was withdrawn.

**Why it is open.** If the typed root were not withdrawn, a restore would bring it back even after the real one was. And the typed root admits
nothing, so the administrator has to give the real path either way. The manual now says so.

**Test.** `test_a_backup_from_before_the_upgrade_keeps_a_linked_root` in `tests/open/test_open_restores.py`, which is expected to fail.
