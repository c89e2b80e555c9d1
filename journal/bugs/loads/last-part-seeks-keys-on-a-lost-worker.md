# The last part of a WebDataset cache sought keys on a lost worker

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Seven of eight parts were confirmed, and one worker was lost. The last part failed after two minutes, although the healer had long put the lost lists of keys on other workers.

**Cause.** The client asked once where all parts' keys were, and then tried only those holders.

**Fix.** After a failed download it asks again, and goes on where it was. It begins anew if a repair has replaced some keys.

**Test.** `test_the_last_part_of_a_cache_follows_keys_whose_worker_is_lost`.

**Cost.** While it waits, a coordinator joins the parts' documents up to once a second.
