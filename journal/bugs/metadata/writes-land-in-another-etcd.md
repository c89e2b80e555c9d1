# Writes landed in another cluster's etcd

Severity: leak. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A failed host's address ran another cluster with the same secret. Whenever an own member stalled, transactions went there, and it got teams with valid tokens.

**Cause.** Writes went to whichever member had answered first. Only the receipt was read from a majority, afterwards.

**Fix.** An answer counts only with the id of the cluster that has our list of hosts. That also keeps compactions and removals of members away from a stranger. See [Keeping clusters apart](../../clusters-apart.md).

**Test.** `EtcdGateway.NoWriteGoesToAMemberOfAnotherCluster` and `AnotherClusterIsNotBelievedEvenAtMostAddresses`.

**Cost.** One call to each member when a process starts, and whenever an answer has an unknown id.
