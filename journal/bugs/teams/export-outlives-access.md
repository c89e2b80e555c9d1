# An export outlived its token and its share

Severity: leak. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Another team's records kept arriving in a team's folder after `unshare` and `revoke`.

**Cause.** Only the root was checked while an export ran.

**Fix.** A run belongs to the token and share that began it. The coordinator checks them and the job every second, and
each worker holds the same lease as for a download, so a paused coordinator does not prolong it.

**Test.** `test_an_export_ends_with_the_access_that_began_it`.

**Cost.** Requests with different tokens have runs of their own, which share the writing. A worker that cannot renew the
lease starts its shard again.
