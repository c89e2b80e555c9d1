# A piped load kept the copies that its failed calls had left

Severity: minor. Fixed in 0.6.0.

**Found by** a test that hung on a busy machine, in 3 of 24 runs. 0.5.0 did so as often.

**Cause.** While a holder was paused, the load had another worker make a copy. That disk was slow, so the load gave up its call, but the copy was completed. Once the holder was back, the load
gave back only the surplus copies that it had listed. The rest took room, and counted against a quota, until the load ended.

**Fix.** The load remembers its failed calls, and deletes their copies once the block has all its confirmed ones. With syncs that were held for 5 to 8 s, 0.5.0 left 19 or 20 of about 22 copies
in each of four runs. The fix left 0, 0, 0 and 1. A copy that is completed only after its deletion still stays until the load ends.

**Test.** `LoadCopies.APipeGivesBackACopyThatAFailedCallHasLeft`.
