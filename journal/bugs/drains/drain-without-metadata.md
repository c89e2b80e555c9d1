# A drain ended at once while the metadata was lost

Severity: loss. Fixed in 0.3.0.

**Found by** a model, by reading.

**How it showed.** After all of etcd was lost, and before a restore, `drain --wait` returned without copying anything.
The copies of the backup's datasets would have gone with the worker.

**Cause.** A drain moves only what the metadata lists.

**Fix.** No drain ends while the workers hold data that the metadata does not know and no backup has been restored, which
is when `health` reports that too. After a restore, a drain still leaves what the backup did not have.

**Test.** `test_a_drain_waits_while_the_metadata_is_lost` in `tests/faults/test_restore.py`.
