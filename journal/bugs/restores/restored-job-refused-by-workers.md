# Workers refused a job from a backup

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A job that had been taken over after the backup failed 90 s after the restore, with "add the dataset
again".

**Cause.** Workers remembered a later attempt. Their refusal came as a failed call, so the driver took them for
unreachable. For the same reason, a driver that had been replaced did not stop at their word.

**Fix.** The refusal is now the task's status. The driver stops, and if the job is still its coordinator's, it is
claimed again with the next number. A job also searches for its dataset's document itself, without waiting for the
healer.

**Test.** `JobsEnd.AJobFromOlderMetadataGetsPastWhatWorkersRemember` and
`Losses.AJobFindsItsDatasetAfterARestoreWithoutTheHealer`.

**Cost.** None.
