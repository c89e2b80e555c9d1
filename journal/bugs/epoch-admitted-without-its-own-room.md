# An epoch without spares is admitted without the room for its own rebuild (open)

**Found by** a developer (a model), from reading, and confirmed on real processes.

**How it shows.** Three workers with disks of 335 MB committed such an epoch of 360 MB. Two were killed, and 12 of 18 segments were not rebuilt until
the third disk had grown. Then it took 3 s. An epoch of 280 MB was not rebuilt either.

**Cause.** A job needs room for its epoch and its runs, beside what is kept for the epochs that have committed. Its own share is kept only after the commit.
The room of its runs makes up for that where the share is less than the epoch's size, but not on two to four racks, or three or four machines.

**Why it is open.** No fix was tried. Admission would have to work out the share with the new epoch, and with those that are running, before it knows where they will lie.
That changes which jobs wait and which are refused on the smallest clusters, where the manual already advises spares.

**Test.** `test_a_large_epoch_without_spares_waits_or_can_be_rebuilt` in `tests/open/test_open_room.py` is expected to fail.
