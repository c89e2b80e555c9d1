# Restoring an older backup first destroyed a cache

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model). Release 0.4.0 has it too.

**How it showed.** All workers' disks and the metadata were lost. A backup from between a cache's two parts was restored, and a minute later the newest. The cache and its epoch were lost, with the source intact.

**Cause.** Under the older backup, the joined document was a stray on the shelves, and they deleted its last copy after 30 s.

**Fix.** A shelf deletes nothing of an upload, as the workers delete no document of one.

**Test.** `test_a_backup_from_before_its_last_part_loses_no_cache`.

**Cost.** Outdated documents of an upload stay on the shelves until it is completed or removed.
