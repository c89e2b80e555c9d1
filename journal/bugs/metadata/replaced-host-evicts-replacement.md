# A replaced metadata host kept evicting its replacement

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A frozen host was replaced, and its name was pointed at the new machine. When it thawed, the two removed each
other from etcd without end, and their workers shared a name.

**Cause.** A node looked at the names only until one led to it.

**Fix.** It goes on looking. While its name resolves to another machine it runs nothing. A name that does not resolve changes
nothing, so that an outage of DNS does not stop all metadata hosts. It may still evict the replacement once, in the 3 s before it
looks.

**Test.** `test_a_replaced_host_runs_nothing_while_its_name_leads_elsewhere`.

**Cost.** One look-up every 3 s on each metadata host.
