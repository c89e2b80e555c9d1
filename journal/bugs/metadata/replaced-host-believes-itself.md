# A replaced host that named itself kept evicting its replacement

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** The old machine had its own name in `/etc/hosts`, as Debian writes it, or `--advertise`. When it booted
again, it threw its replacement out of etcd nine times in a minute. Without either, it exited with a misleading error.

**Cause.** It took its own word that the name led to it.

**Fix.** In those two cases it asks the other coordinators which process they reach by the name, before it starts anything
and then every 3 s. It stops only if some reach another process and none reaches its own. Comparing addresses would fail
behind NAT. A host whose name has left it while it was off logs `node_replaced`, and waits.

**Test.** `test_a_host_that_advertises_a_name_asks_the_others_where_it_leads` and
`test_a_replaced_host_that_boots_again_waits_for_its_name` in `tests/operating/test_networks.py`.

**Cost.** Such a host starts up to 2 s later while another is silent. If the old machine boots while its replacement is
down, it runs until that is back. [Other lines of `/etc/hosts`](replaced-host-with-own-hosts-line.md) had the same effect.
