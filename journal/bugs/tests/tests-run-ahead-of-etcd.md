# Two tests ran ahead of a new cluster's etcd

Severity: minor. Fixed in 0.5.0.

**Found by** a full run of the tests on an overloaded machine.

**How it showed.** `test_nodes_of_one_host_are_one_machine_whatever_their_addresses` got "no quorum" from `health`. `test_health_names_a_worker_that_the_upgrade_left_out` hung.

**Cause.** Both waited only until the workers were live, which needs no etcd. The second then stopped the hosts. By its logs, the worker had lived for 0.4 s, so it was probably never in the register.

**Fix.** The first waits until `health` passes or names the machines, and the second until it passes. Their assertions are unchanged.
