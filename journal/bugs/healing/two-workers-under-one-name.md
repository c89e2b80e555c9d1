# Two running workers of one name counted as one machine

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Two hosts each ran two nodes with a certificate, told apart by `--listen`. `workers` listed two of the four, `health`
mostly passed, and loads were confirmed with two copies or failed.

**Cause.** With TLS a node advertised its host name even if that led to another of its addresses, so both had one name. A worker replaces
the one that had its name, and these two did so at every heartbeat. An old machine that ran on beside its replacement did the same.

**Fix.** Such a node advertises the address on which it listens. Only a process that has just started may take a name from a live worker.
The other is refused for as long as both run, its machine counts, and `health` names it.

**Tests.** `AilingWorkers.TwoThatRunUnderOneNameBothCount`, and
`test_nodes_with_a_certificate_that_differ_by_listen_have_their_own_names` in `tests/operating/test_networks.py`.

**Cost.** That node's certificate must name the address, or the node needs `--advertise`. If the host name leads only to loopback on the
machine itself, both nodes still advertise it, and one is refused.
