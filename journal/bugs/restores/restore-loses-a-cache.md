# A restore lost a cache whose source was intact

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A worker was replaced after a backup, and then etcd and all disks were lost. After the restore, the
cache was damaged and its epoch unreadable.

**Cause.** The backup names documents that healing has since replaced. The search for one that describes the same
records asked only workers, and the shelves had dropped the old ones.

**Fix.** The search lists the shelves too, and is conclusive only if enough of them answer. It accepts a document whose
blocks are missing for any dataset with a source, where it did so only for caches.

**Test.** `test_a_restore_finds_later_documents_on_the_shelves`.

**Cost.** A search waits 2 s for a coordinator that hangs.

**What was considered.** Keeping every document that some backup may name needs a list of backups, and has no bound.
