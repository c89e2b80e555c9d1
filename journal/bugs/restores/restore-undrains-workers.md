# A restore undrained workers that were safe to stop

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Three of six machines were drained after a backup, and stayed on. After a restore they took data again without a word,
and when they were switched off as planned, blobs had no copy left.

**Cause.** Only etcd knew of a drain.

**Fix.** Each drain, and each end of one, is noted as a numbered revocation, which all workers keep. A restore drains again the workers
whose last mark is a drain, also those that are off. A file on the drained worker itself would not have done: metadata that is empty
tells it that it is not drained, and it may be off at the restore.

**Test.** `test_a_restore_keeps_the_latest_drains` in `tests/faults/test_restore.py`.

**Cost.** 64 bytes on each worker, and a key in etcd, for each such command. `drain` waits for the workers to sync that, which
takes up to 2 s longer if one hangs. My first fix left it to the exchange every 5 s, and the tester's script was quicker than that.

**A mistake.** At first a restore only added drains. Another tester (a model) showed that it then drained the backup's workers and the
later ones together, so that a load was confirmed on one machine of three. It now also ends the drains whose last mark is an end.
