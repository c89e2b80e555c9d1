# Emptied workers counted as witnesses of a restore

Severity: leak. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Three of five machines came back with empty disks, and the other two were still off. The restore took
the three for most machines, and a token that had been revoked after the backup removed a dataset.

**Cause.** Any worker that answered counted, although one with a new folder has an empty list of revocations.

**Fix.** Machines whose workers the backup does not know count neither way. The restore needs most of the others.

**Test.** `test_emptied_workers_cannot_tell_a_restore_what_was_withdrawn` in `tests/faults/test_restore.py`.

**Cost.** If those others are gone for good, the operator must give `--machines`.
