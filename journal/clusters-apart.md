# Keeping clusters apart

## The problem

[A folder knew its cluster](cluster-identity.md), but a message did not. Two clusters may share a secret, as all Slurm jobs of one user do, and a failed host's address may pass to the second.
An independent tester (a model) lost data in three ways by that, and in a fourth through two restores of one backup. Only heartbeats had been checked, and each other message would have needed its own guard.

## What names a cluster

| option | why not |
|---|---|
| The id alone | A new cluster has none, and must admit folders with any id, to notice that it has lost its metadata. That is just how it took another cluster's running workers. |
| The id, or else what most of a node's `--coordinators` say | Every process would need a round of questions before its first call. |
| The list of hosts, unless both ids are known and equal | It would let a worker keep a shorter list. But a node's own process has no id, so its notices would go unheard while its worker was served. |
| **The list of hosts, and the id where both sides have one** | Chosen. Only a restore changes the list, and every process has it from its first moment. |

The price is that all nodes must spell the list alike. The manual always said so, but a worker with a shorter list used to work.

## Where it is checked

The first plan put the name into the handshake. But an id can change under an open connection, and the handshake is in the clear. A pass is sealed already, and a client drops its connections when its pass changes.
So the name is one of the pass's claims, and the server checks it at each call. The refusal is the error of a process that is down, so no caller needed a change. Heartbeats and claims are exempt from the check of the id, though not of the hosts,
so that a folder that was brought to the wrong cluster still gets its verdict. A node believes that verdict only from all its coordinators.

The question of who answers at a name stays unnamed on purpose: if a stranger answers, the host has been replaced, and must learn it.

**etcd.** Its certificates follow from the secret alone, and changing that would have broken upgrades of one host at a time. Each answer has etcd's own id of its cluster. When that is not the one known, the gateway asks all members,
and takes the id of most of those whose names have its list of hosts. A plain majority would not do: two of three addresses can pass to one other cluster.

**Clients.** The administrator's token is the same in both clusters, and a client has nothing but addresses. Asking all of them before each command would cost a round trip, and a timeout while one is down.
So the client sends its list along. A coordinator refuses if it is called by its listed name, and most of that list is not its own. A client with a single address, or one that calls by other names, cannot be told from one that means the other cluster.

## Two restores of one backup

Both added one to the id. A random part alone is not enough: the copy could be at count 1 and the real cluster at 2, which admitted every lower count. So the id has 24 random bits beside its count,
and the metadata lists the ids that it has taken over from: the backup's, and the latest that the restore heard. Deriving those bits from the list of hosts would have spared a manual step
when a cluster is restored twice with no folder heard, but two sites with the same host names would then be one cluster.

## A folder of 0.5.0

It has no id, so it now shows its worker's id and the owners of its blobs before it is opened. A cluster that is in use and knows none of those refuses it.
Two cases stay as they were, since nothing tells them from the right ones: a cluster that was never used must hear such a folder to notice a loss, and a restored copy knows the same owners as its original.
