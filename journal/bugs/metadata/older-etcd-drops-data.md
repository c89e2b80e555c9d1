# A host with another accepted etcd dropped its data, and could not rejoin

Severity: loss. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A metadata host restarted with an older etcd than the cluster's. It left the cluster and deleted its data, and
only then did etcd refuse to join. A second such host ended the quorum.

**Cause.** The launcher checked that the version was one that eshuf accepts, and not that it fits the running cluster.

**Fix.** A node compares its etcd with the cluster's version, or with the one that last ran on its disk, before it touches
anything. [etcd-versions.md](../../etcd-versions.md) has the runs with real releases.

**Tests.** `test_an_etcd_that_cannot_join_is_refused_before_its_member_is_touched`, and the `EtcdVersion` unit tests.

**Cost.** etcd must be upgraded one minor version at a time, which etcd requires anyway.
