# After a rollback, a load's later part was no orphan

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model). It is the rest of [the same bug after a restore](later-part-is-no-orphan.md).

**How it showed.** All of etcd's folders go back to between two parts of a load. The cluster notices and closes the teams, but lists no orphan, and `/readyz` passes.
A rollout took the later part's 9 copies to 6, 3 and 0. After the restore of a newer backup, a job on the dataset did not commit.

**Cause,** from reading. `api/newer_parts.cc` and `api/risks.cc` look for later parts only if the keys of a restore are there. Forced starts should be alike, which was not tried.

**Fix.** A rollback or forced start closes the issuers of ids, as a backup does. So all that guards what was under way at a backup now holds there too: later parts are orphans, drains copy them, nothing trims them,
and a silent worker's drain waits until it has answered. A load's entry from before the rollback no longer hides its document.

**A wrong guess.** That was not enough for the test. Its cluster stopped within a second of the part, before the next milestone, so the rollback was not noticed at all.
Now a part is confirmed only once a milestone after it is in the coordinator's folder, or after 2 s. Seeking later parts in all uploads, at all times, would call the document of any interrupted seal an orphan.

**Cost.** A seal takes two more reads, a transaction and a rename, which parts that end together share. After a forced start, the drain of a dead worker needs `orphans --remove`.

**Tests.** `test_a_later_part_is_an_orphan_after_a_rollback` and `test_a_load_that_seems_to_run_after_a_rollback_hides_no_part`.
