# A host with a node for each disk held several copies of a block

Severity: loss. Fixed in 0.4.0.

**Found by** an independent tester (a model).

**How it showed.** The manual told each node of a host to take its own `--machine`. Blocks then had two or three copies on one host,
`health` passed, and losing that host lost data.

**Cause.** A machine was only a name. Without the flag the names differed too, if one node was a metadata host under its DNS name.

**Fix.** A worker also sends marks of its host, and workers that share a name or a mark are one machine. The roster works that out once,
so placing, counting and healing all follow, and the healer spreads what was stored before. It deletes no copy while a blob has fewer
than are wanted. `health` fails if the joining leaves too few machines for all copies.

| the mark | why it was chosen, or not |
|---|---|
| The advertised name (chosen) | Others reach the node by it, so no two hosts have the same. |
| The addresses of that name | Containers on different hosts each find 172.17.0.2 for their own name. All would be one machine, with one copy. |
| The kernel's boot id | It would also join containers and network namespaces that stand for machines, as in this project's tests. |
| Both together (chosen) | It joins a host's DNS name and its address, and has neither fault. |

A second tester (a model) found that Debian's line `127.0.1.1 NAME` hid a metadata host's address, and that a second node there advertised
127.0.0.1. Such a name is now a mark of every node on that host, and their default for `--advertise`. Marking all of a host's interfaces, or its
network namespace, would also do. But machines that are restored from one snapshot of memory have the same boot id, bridges and namespace.

**Tests.** `Sites.*`, `AilingWorkers.CopiesThatTurnOutToShareAHostAreSpread`, and
`test_nodes_at_one_address_are_one_machine_whatever_they_are_called`.

**Limits.** Nodes of one host that have different addresses need the same `--machine`. Hosts behind one forwarded address count as one.
