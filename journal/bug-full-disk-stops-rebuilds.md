# One full disk and one lost machine leave an epoch unreadable

**Found by** an independent tester (a model).

**How it shows.** Four workers have an epoch without spares. Another program fills one's disk, and a second is lost.
Each rebuild fails with "only 2 of 3 machines could store", and `cat` gives up. If the full worker is killed too, the
epoch is read in 3 s.

**Cause.** A full machine counts as writable, so the epoch's new document must have a copy on it.

**Fix.** None yet: it is open.

**Test.** `test_an_epoch_is_rebuilt_beside_one_full_disk` in `tests/open/test_open_full_disks.py`, which is expected to
fail. The worker may free a little room before the test fills it again, so it may pass.
