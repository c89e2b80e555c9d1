# An etcd member ran without ever serving

Severity: failure. Fixed in 0.3.0.

**Found by** a developer (a model), with random bit flips in a member's file: once in 49 rounds.

**How it showed.** The member neither ended nor became ready, and `cluster up` failed naming it.

**Cause.** Only a member that ended was started again, and only a new start replaces its data. Where etcd hung is not known.

**Fix.** `eshuf node` and `cluster up` end an etcd that has never served, if for 20 s it has answered nothing on its open
port, or has had no quorum while the others have one. At its next start the others go first, and it copies their data. A sound
member with much data is silent at first too, so the patience doubles each time.

**Test.** `test_a_member_that_never_serves_is_replaced` in `tests/cluster/test_restarts.py`. It holds the lock of the member's
file, since no particular flip is known to hang etcd.

**Cost.** If all members need more than 20 s to load their data, the cluster's start takes a minute or two longer.
