# A stored part was confirmed with one copy, if another part was in place

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Part 0 was `--in-place` and part 1 came from a pipe. Two of three machines lost their disks, and the repeated part 1 exited with 0 at once.

**Cause.** The count of copies was skipped for a dataset in place, and a dataset has that mark if any of its blocks is.

**Fix.** The part's own record decides. Dropping the exception altogether would have refused a part in place whose document only the mirrors have.

**Test.** `test_a_stored_part_beside_one_in_place_waits_for_its_copies`.

**Cost.** One more read of the metadata.
