# Hosts that listed each other in different orders never founded etcd

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A replacement named the same hosts in another order, and was accepted. A later restore was impossible, since no host was first in its own list.

**Cause.** Lists were compared sorted, but the founder and all ties went by each host's own order.

**Fix.** A member decides by the sorted list.

**Test.** `test_hosts_that_list_each_other_in_different_orders_found_a_cluster`.
