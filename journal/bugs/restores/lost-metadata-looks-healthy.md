# After all metadata was lost, `health` passed and the next backup replaced the good one

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With every etcd folder emptied, `health` exited 0, and the nightly `backup` wrote 0 entries over the
only file that could bring the data back.

**Cause.** Neither compared the metadata with anything.

**Fix.** `health` fails while the workers hold data that the metadata does not know, until a restore. `backup` refuses
empty metadata beside such data, and never replaces a file that has a dataset or an epoch of which the cluster has never
heard. That also holds if somebody has added something to the empty cluster meanwhile.

**Test.** `test_lost_metadata_fails_health_and_replaces_no_backup` in `tests/faults/test_restore.py`.

**Cost.** A coordinator that is asked for the health asks all workers what they hold, at most every 20 s. A new cluster
cannot write over an old one's backup until that is moved away.
