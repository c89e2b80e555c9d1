# A test of restores stopped its cluster while a worker had only part of a list

Severity: minor. Fixed in 0.4.0.

**Found by** CI, after the same commit had passed a full run elsewhere.

**How it showed.** In `test_a_restore_brings_no_revoked_token_back`, one of three withdrawn tokens worked again.

**Cause.** The test empties the only worker that had confirmed the withdrawals, and relies on one that joined later. It waited until
that worker's list existed. But the list arrives range by range, so the file exists as soon as it has the first hash. A test of drains had the same race.

**Fix.** Every such test waits for the number of marks on which it relies. The assertions stay.
