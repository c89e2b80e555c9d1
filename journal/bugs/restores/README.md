# Lessons: backups and restores

- **A backup cannot know what ended after it, and the workers cannot always tell.** After [the first leak](restore-revives-access.md), workers remembered withdrawals. Quorums of them then failed for [emptied disks](emptied-workers-witness-a-restore.md),
  [old disks](old-disk-witnesses-a-restore.md), [growth](restore-after-growth.md) and [replaced machines](restore-on-none-but-replaced-machines.md). That last entry proves that no rule can work.
  Now [a restore opens closed](../../restore-opens-closed.md), and the administrator decides.
- **A restore must delete nothing.** Removing datasets again lost data [in two](old-backup-deletes-kept-dataset.md) [ways](restore-deletes-dataset-for-lost-removal.md). [Withholding them](restore-revives-dataset.md) can be undone, so it needs little proof.
- **The first backup that is restored may not be the newest.** An older one destroyed [an epoch](old-backup-deletes-newer-epoch.md) and [a cache](older-backup-drops-a-caches-document.md) that a newer one needed. Test two in a row.
- **Empty metadata is not a new cluster.** It [passed `health`, and the nightly backup replaced the good one](lost-metadata-looks-healthy.md). It also [gave final answers](lost-metadata-gives-final-answers.md).
- **Decide for each kind of state whether it should come back.** [The list of machines](restore-forgets-machines.md) had to, [drains](restore-undrains-workers.md) had to stay as they last were, and [maintenance](restore-revives-maintenance.md) had to end.
- **A half-finished restore must [shut out every change](changes-during-a-restore.md),** and each of its steps [may be repeated](restore-repeats-its-last-step.md).
- **A backup is good only once it has been restored.** Some exited 0 and could not be: [with a wide table](backup-with-wide-table.md), [after an earlier restore](backup-with-issuer-twice.md), and [just after a start](backup-at-start-counts-no-machines.md).
- **Try it at full size.** Backups failed at [300,000 keys](backup-of-many-keys.md) and at [512 MiB](backup-of-large-metadata.md), and a restore at [thousands of removed jobs](restore-times-out-on-removed-jobs.md).

[The index](../INDEX.md#restores) lists all of this area's entries.
