# One team's burst made the others wait for seconds

Severity: minor. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** 4,000 loaders of one team asked for a shard at once, and another team's single requests waited for
seconds.

**Cause.** Each request that found its token's entry in the cache stale read etcd for itself, before it had a rank in any
queue.

**Fix.** A token is read once at a time, and those who wait share the answer. See [one-team-and-the-others](../../one-team-and-the-others.md).

**Test.** `GatekeeperTest.RequestsShareTheReadOfATokenAndLaterOnesReadAgain`.

**Cost.** None.
