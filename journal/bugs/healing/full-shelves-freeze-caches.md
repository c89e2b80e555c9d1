# Full metadata disks kept a cache from being read again

Severity: failure. Fixed in 0.5.0.

**Found by** two independent testers (models).

**How it showed.** With 4% of the metadata disk free, one lost worker made an epoch unreadable, and drains never ended.
`health` had passed.

**Cause.** Every change of a cache's holders needed a shelf, and shelves leave 5% of their disk to etcd.

**Fix.** A change of holders needs none. Each shelf keeps its earlier document, which has the same records and files,
and the [search](../restores/restore-loses-a-cache.md) finds that if all workers are lost.

**Test.** `test_full_shelves_do_not_keep_a_cache_from_being_read_again`.

**Cost.** None is known. New caches are still refused.
