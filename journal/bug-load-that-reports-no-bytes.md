# A load whose client reports no bytes passes its quota

**Found by** an independent tester (a model).

**How it shows.** Behind a proxy that drops the count from each renewal, a load stores many times its team's quota for as long as it runs.
The part is refused at its end.

**Cause.** While a load runs, only its client counts its records' bytes.

**Fix.** None yet: it is open, and these ways were only weighed. Workers see blobs, which for tiny coded records are about ten times the
records' size, and see again each block that is sent anew after a fault. So their counts would refuse honest loads unless they allow a
large multiple. Listing an upload's blobs on all workers at each renewal would cost more than the load.

**Test.** `test_a_load_that_reports_no_bytes_is_still_held_to_the_quota` in `tests/operating/test_teams.py`, which is expected to fail.
