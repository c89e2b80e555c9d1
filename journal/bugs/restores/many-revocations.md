# A long list of revocations was not recorded

Severity: leak. Fixed in 0.3.0.

**Found by** independent testers (models), twice.

**How it showed.** At some 40,000 revocations, workers of 64 MB silently kept their old list, and `restore` failed for good. Once that was
mended, at 150,000 `revoke` answered before any worker knew, and a restore revived the token.

**Causes.** First, the whole list went in one message. Then it went in ranges of 2,048, but still all of it to every worker at each revocation, after
a listing of all of it from etcd, and a worker parsed its whole file for each range. The request gave that 5 s, and ignored the failure.

**Fix.** A withdrawal is confirmed only once half of the machines have it, and a restore hears more than half. Otherwise it holds, but gets a 503.
Coordinators keep a copy of the list and fetch only changes. A worker gives 256 sums of its list, and only ranges whose sums differ are
exchanged: at 150,000, two calls and about 600 hashes for each worker, where it was 74 calls and all of them.

**Not taken.** Sending each worker what is newer than the last revision that it was told needs state that a restart of either side loses, and
then costs the whole list for each worker and coordinator. Sums need none, and also mend a damaged file. Removals and drains do not insist on half of
the machines, since they are how an operator gets out of such a loss.

**Tests.** `test_a_revocation_is_confirmed_only_once_half_of_the_machines_have_it` and `test_a_list_of_revocations_may_outgrow_a_workers_memory`
in `tests/operating/test_revoking.py`, and `token_table_test.cc`.

**A hole,** found by a developer (a model) who tried to break this. Half of today's machines and most of the backup's need not overlap. With three at the backup and six later,
the new three alone recorded a withdrawal, and the old three alone served the restore. Having workers remember the count would not close that, since they may be silent while
the others join. It had [a fix of its own](restore-after-growth.md).

The same developer emptied every worker along with etcd, and the restore revived a token without a word. It now says that it cannot know. Refusing would leave no way on, and
restoring no tokens would also punish a cluster whose workers were all replaced in good order, which cannot be told from it.

**What is left.** The list never shrinks. etcd still walks it for each listing of changes, and a worker writes its file anew for each addition.
