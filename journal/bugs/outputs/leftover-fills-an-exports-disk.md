# A killed worker's unfinished file kept an export from ever fitting

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** 200 MB went to a target of 280 MB. After a kill halfway, every repeat failed with "No space left".

**Cause.** Unfinished files were removed only once all shards were written.

**Fix.** When all writers have found the disk full, the export removes those files and tries again. Removing them at
every start would make two coordinators undo each other's work.

**Test.** `SharedOutput.AFullDiskIsRidOfWhatKilledWritersLeft`.

**Cost.** None.
