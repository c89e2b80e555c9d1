# After a restore, the drain of silent workers released newer data

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** An older backup was restored, and the holders of newer data were off. `drain --wait` said that they held nothing that is needed.
And after the restore of a backup without datasets, every drain waited for "a restore", while `orphans --remove` refused to act. Another tester (a model) found the same after `restore --afresh`.

**Cause.** Only orphans that a live worker shows made such a drain wait, and nothing remembered what a silent one had. A restore was known only by the issuers of ids that it
had closed, and a backup without datasets has none.

**Fix.** After a restore, the metadata lists the workers that have shown no newer data. The drain of any other waits until it answers. `orphans --remove` adds all to the list.
The list is of those that are cleared, so a worker that nobody knew at the restore is in doubt too, and so is each after an upgrade. The restore's own key now tells a drain that there has been one, and `--afresh` writes it too.

**Tests.** `tests/faults/test_drains_after_restores.py`.

**Cost.** If a machine was lost together with the metadata, `drain --wait` for it needs `orphans --remove` first, even if that lists nothing. The drain itself takes effect as before.
Until then, the healer's report also shows workers that retired before the backup as `draining`, and `drain --wait` waits for those too: a backup does not say that a drain had ended. `tests/open/test_open_retired_workers.py` is expected to fail.
While orphans exist, the healer asks the workers for their stock twice as often.

**What else was weighed.** With fewer silent machines than copies, some live one should show each orphan. But that is false once two of its disks have been replaced, and of a part of an upload.
At first `health` went by that key too. A tester (a model) showed that it then passed although the restored backup knew none of the data, so it is as before.

**Why retired workers stay in doubt.** To clear each worker that the backup shows as draining is not safe: its drain may have been unfinished, or undone since, and it may then hold newer data.
Even a record of the drain's end would not rule out a later `undrain`. So no fix was tried.
