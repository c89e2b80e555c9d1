# Nodes of one host at different addresses counted as several machines

**Found by** a review of the journal's own limits (by a model).

**How it showed.** The host could hold all copies of a block while `health` passed.

**Cause.** [An earlier fix](node-for-each-disk.md) joined only nodes at one address, so that network namespaces could go on
standing for machines in tests.

**Fix.** A node without `--machine` is one machine with all nodes that have its kernel's boot id, also those that have the flag.
Nodes are apart under one kernel only if each has its own address and its own `--machine`. The project's imitated machines now
pass that flag.

**Tests.** `test_nodes_of_one_host_are_one_machine_whatever_their_addresses`.

**Cost.** Containers that stand for machines, and machines restored from one snapshot of memory, need `--machine`. Until they have
it `health` fails if too few machines are left, and no copy is deleted then. Heartbeats, the register and `settings.json` have one
more field each.

**What else was tried or weighed.** Joining by network namespace would need no flag in tests, but would leave a container for each
disk unsafe. If only nodes without the flag sent the mark, one node with it would be a machine apart.
