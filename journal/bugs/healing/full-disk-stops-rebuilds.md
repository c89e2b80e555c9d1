# One full disk and one lost machine left an epoch unreadable

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Four workers had an epoch without spares. Another program filled one's disk, and a second was lost.
Each rebuild failed with "only 2 of 3 machines could store", and `cat` gave up.

**Cause.** A full machine counts as writable, so the epoch's new document had to have a copy on it.

**Fix.** A document that lists rebuilt or newly found segments goes to the machines that have room for it. Commits, and
the healer's own changes, still want all copies.

**Test.** `test_an_epoch_is_rebuilt_beside_one_full_disk` in `tests/faults/test_disks.py`.

**Cost.** The document lacks a copy until there is room. If it is lost meanwhile, the epoch is shuffled again.
