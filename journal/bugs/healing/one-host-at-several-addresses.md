# Nodes of one host at different addresses counted as several machines

Severity: loss. Fixed in 0.5.0.

**Found by** a review of the journal's own limits (by a model).

**How it showed.** The host could hold all copies of a block while `health` passed.

**Cause.** [An earlier fix](node-for-each-disk.md) joined only nodes at one address, so that network namespaces could go on
standing for machines in tests.

**Fix.** A node without `--machine` is one machine with all nodes that have its kernel's boot id, also those that have the flag.
If all workers in the register have one kernel, only nodes in one network namespace are joined. The first worker that is back from
a reboot gives the new boot id to the silent ones of its host.

**Tests.** `Sites.AKernelIsAMachineUnlessItIsTheOnlyOne`, `WorkerList.ARebootedHostIsNotTakenForASecondOne` and
`test_nodes_of_one_host_are_one_machine_whatever_their_addresses`.

**Cost.** Machines cloned from one snapshot of memory need `--machine` if the cluster has others too. Heartbeats and the register
have three more fields, and `settings.json` one.

**What else was tried or weighed.** My first fix joined by the boot id always. That took a cluster of containers on one host from
three copies to one, and gained nothing against the loss of the host. Joining by network namespace alone would leave a container
for each disk unsafe.
