# A backup is replaced although only it lists a confirmed dataset

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** An older backup with half of a load was restored, and the other part was loaded with other records. `backup` then replaced the newer file, which had the first dataset.

**Cause.** Backups are compared by the ids and states of datasets, and not by their contents.

**Fix.** The fingerprints of their parts are compared too.

**Test.** `test_a_backup_replaces_none_with_other_records`.
