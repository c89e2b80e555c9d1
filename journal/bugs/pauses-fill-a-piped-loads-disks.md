# Brief pauses fill the disks with a piped load's surplus copies

**Found by** an independent tester (a model).

**How it showed.** After three pairs of workers were paused for 14 s, a load that fitted failed for lack of space.

**Cause.** Such a load now replaces absent copies after 8 s, and nothing deletes the replaced ones while it runs.

**Fix.** None yet.

**Test.** `tests/open/test_open_surplus_copies.py` is expected to fail.
