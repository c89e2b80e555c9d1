# A repeated load succeeded while the dataset had one copy of three

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** After two of three disks were lost, the same `dataset add` said "Already have" at once. Its user
might then have deleted the files.

**Cause.** The join returned early for a dataset that was ready.

**Fix.** It counts the copies first, unless the dataset is a cache or in place.

**Test.** `test_a_repeated_load_waits_for_missing_copies`.

**Cost.** A repeated load now waits for healing, and fails after two minutes with too few machines, as a first one does.
