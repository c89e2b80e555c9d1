# Renewals under a quota crowded out the parts

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** 200 small parts arrived together under a quota, and etcd was four times slower than usual. Nothing was recorded for half a minute, and some loads failed with
"etcd: no answer". From reading, a client could also be told "quota" by a renewal while its seal recorded the part.

**Cause.** Each renewal wrote its load's entry, and then listed all datasets, parts and loads. That write failed the whole batch of seals that the entry fenced. A refusal wrote nothing, so it stopped no seal.

**Fix.** [One count for each quota](../../one-count-for-a-quota.md), which renewals and seals raise in shared writes. A refusal ends the load first.

**Tests.** `ReservationsTest`, `test_the_quota_of_bytes_holds_for_parts_that_arrive_together` and `test_a_load_sends_nothing_that_its_quota_has_no_room_for`.

**Cost.** One more renewal for each load.

**What failed.** [Skipping unchanged renewals](waiting-parts-swamp-etcd.md) saved only a third of the reads. The test was then given idle cores and a cluster of its own, and has neither now.
