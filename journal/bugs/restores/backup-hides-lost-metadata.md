# A refused backup made lost metadata look like a new cluster

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A scheduled `backup` ran while only emptied machines were up. Valid tokens then got 401, also once the others were back.

**Cause.** The backup's note counted as a use of the metadata.

**Fix.** Only a team, a dataset or a restore does.

**Test.** `test_a_backup_of_empty_metadata_does_not_hide_its_loss`.
