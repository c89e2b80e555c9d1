# An epoch without spares is admitted without the room for its own rebuild

Severity: failure. Fixed in 0.6.0.

**Found by** a developer (a model), from reading, and confirmed on real processes.

**How it shows.** Three workers with disks of 335 MB committed such an epoch of 360 MB. Two were killed, and 12 of 18 segments were not rebuilt until
the third disk had grown. Then it took 3 s. An epoch of 280 MB was not rebuilt either.

**Cause.** A job needs room for its epoch and its runs, beside what is kept for the epochs that have committed. Its own share is kept only after the commit.
The room of its runs makes up for that where the share is less than the epoch's size, but not on two to four racks, or three or four machines.

**Fix.** A job reserves the larger of the room for its runs and the room for its own rebuild (`DiskBytesToStart`).

**Test.** `test_the_largest_epoch_without_spares_that_is_admitted_can_be_rebuilt` in `tests/faults/test_room_for_rebuilds.py`. The old test submitted one size, which is now refused,
and would have checked nothing.
