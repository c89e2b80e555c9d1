# A node refused a new cluster as one of etcd 3.0

Severity: failure. Fixed in 0.3.0.

**Found by** a developer (a model), while testing another fix.

**How it showed.** A member stopped just after the founding. Its replacement exited with "this cluster runs on 3.0; first
upgrade all members to 3.1", and would have done so at every start.

**Cause.** etcd reports 3.0 until its leader has heard the version of every member.

**Fix.** Such a cluster counts as having the version of its oldest running member.

**Test.** `EtcdVersion.AClusterThatHasNotSettledItsVersionHasThatOfItsMembers`.
