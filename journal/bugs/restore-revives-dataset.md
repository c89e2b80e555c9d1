# A restore brings back a removed dataset

**Found by** an independent tester (a model).

**How it shows.** Two datasets are removed after a backup, and an epoch keeps one of them. After the restore both are listed.
The kept one takes new jobs. The other's blocks are gone, so its jobs fail, and `health` fails until it is removed again.

**Cause.** A restore [removes only jobs again](restore-revives-epoch.md), since they can be made again.

**A fix that failed.** `dataset rm` told the workers, under the inverse of the dataset's id, and a restore removed each dataset that most
machines knew as removed. I took a majority for proof, but it lost data in two ways:
[after an older backup](old-backup-deletes-kept-dataset.md), and [after a lost removal](restore-deletes-dataset-for-lost-removal.md).
The workers' word does not say who still needs the data, nor whether the removal held. This bug loses nothing, so the fix is undone.

**Test.** `test_a_restore_brings_back_no_removed_dataset` in `tests/open/test_open_restores.py`, which is expected to fail.
