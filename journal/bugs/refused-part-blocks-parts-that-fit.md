# The leftovers of a refused part get parts refused that fit the quota

**Found by** an independent tester (a model), in the fix for [loads that report no bytes](load-that-reports-no-bytes.md).

**How it shows.** Under a quota of 100 MB, a part of 300 MB is refused. A part of 20 MB is then refused too, until the first one's blocks are
deleted, which waits for silent workers and for the dataset's other loads. The refusal advised removing old epochs.

**Cause.** A load is charged with what the workers hold of the upload beyond its recorded parts. Blocks do not say which load sent them.

**Why it is open.** Charging a load only with the growth since it began would let overlapping loads store without end, as undoing that fix would,
and full disks hurt every team. The leftovers are really stored. The refusal now names them, and says when they go.

**Test.** `test_a_part_that_fits_is_taken_beside_the_leftovers_of_another` in `tests/open/test_open_caveats.py`, which is expected to fail.
