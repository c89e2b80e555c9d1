# A root that was never withdrawn was lost over two restores

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model), in [an earlier fix](restore-drops-widened-root.md).

**How it showed.** A team had `/all/web` in an older backup, and `/all` in a newer one. After the restore of the older, `team set` kept `/all/web`. After the restore of the newer, the team had no root.

**Cause.** The sweep rightly ended `/all` and spared `/all/web`. But that was only an unseen grant under `/all`, and was dropped with it.

**Fix.** When a root is found to have ended, the widest of the unseen grants under it that have not ended become roots again.

**Test.** `test_a_root_outlasts_the_end_of_a_wider_one_that_only_a_newer_backup_has`.

**Cost.** None.
