# Five metadata hosts lost writes to two bad disks

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Two hosts were down while a dataset was added and a token revoked. After a power loss one came back empty, one old, and the only complete one late. The four went on after 10 s, and the fifth then dropped its data.

**Cause.** The rule for going on without a member allowed for one forgetful disk, where five hosts promise two.

**Fix.** Without a quorum, all five must answer. A member that returns after a forced start or a rollback sets its data aside. [Metadata that goes back in time](../../going-back-in-time.md) shows that no rule can let four go on.

**Test.** `test_four_of_five_hosts_wait_for_the_only_one_that_has_a_write`, with an empty disk and with two old ones.

**Cost.** After a loss of the quorum, five hosts now wait for a dead one to be replaced, as three do.
