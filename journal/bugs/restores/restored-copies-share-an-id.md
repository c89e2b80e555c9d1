# Two restores of one backup repeated each other's removals

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A cluster had moved by a restore, and a staging copy came from the same backup. A worker was lent to staging, where an epoch was removed. Back home, it had the epoch removed there too.

**Cause.** Both restores added one to the id.

**Fix.** A restore elsewhere draws part of the id anew, and the metadata lists the ids that it has taken over from. See [Keeping clusters apart](../../clusters-apart.md).

**Test.** `test_two_restores_of_one_backup_are_two_clusters`, and `FolderCheck.TwoRestoresOfOneBackupRefuseEachOthersFoldersHoweverOftenTheyMove`.

**Cost.** If one backup is restored twice, and no folder is heard either time, the second cluster refuses the folders of the first. Restoring again with a worker running mends that.
