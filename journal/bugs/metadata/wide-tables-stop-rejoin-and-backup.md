# With hundreds of wide tables, a metadata host did not rejoin, and `backup` failed

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With 300 headers of 440 kB, etcd held 370 MB. A restarted host had no vote after two minutes, and `backup` said that etcd had no quorum.

**Cause.** Both read all keys in pages of 2,000 entries, whatever their size, and a page has 4 s.

**Fix.** After a failure, such a walk tries again with 8 entries. Pages shrink when they pass 8 MiB, and grow as before.

**Test.** `EtcdPages.AListingOfAllAndTheMembersComparisonGetPastWideValues`.

**Cost.** Without a quorum, those walks fail after 8 s, not 4 s.

**Limits.** The first page is still asked for in full, which costs etcd gigabytes of memory at that size.
