# One part in place hid a whole dataset from the quota

Severity: minor. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A team with a quota of 10 MB added five datasets of 8 MB, each with one line in place as another part. The
quota counted 0 bytes.

**Cause.** A joined dataset is marked as in place if any block is, and such a dataset counted for nothing.

**Fix.** Sealing it records the bytes of the parts that are not in place, and those count.

**Test.** `test_a_part_in_place_hides_no_other_from_the_quota`.

**Cost.** Such a dataset of an earlier release still counts for nothing.
