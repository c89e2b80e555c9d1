# After a rollback, a load's later part is no orphan

Severity: loss. Open.

**Found by** an independent tester (a model). It is the rest of [the same bug after a restore](later-part-is-no-orphan.md).

**How it shows.** All of etcd's folders go back to between two parts of a load. The cluster notices and closes the teams, but lists no orphan, and `/readyz` passes.
A rollout took the later part's 9 copies to 6, 3 and 0. After the restore of a newer backup, a job on the dataset did not commit.

**Cause,** from reading. `api/newer_parts.cc` and `api/risks.cc` look for later parts only if the keys of a restore are there. Forced starts should be alike, which was not tried.

**Test.** `test_a_later_part_is_an_orphan_after_a_rollback` is expected to fail.
