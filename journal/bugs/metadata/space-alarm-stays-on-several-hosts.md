# On several hosts, a full etcd refused writes for ever

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** The coordinators freed the space, but logged "is not known to be of this cluster" and left the alarm. A larger quota did not help. No release had this bug.

**Cause.** Every answer of etcd must name the cluster, and those about alarms name none.

**Fix.** The alarm is cleared at a member that the same round has just confirmed as ours.

**Test.** `test_etcd_gets_out_of_a_space_alarm`, which had hung since that check was added.
