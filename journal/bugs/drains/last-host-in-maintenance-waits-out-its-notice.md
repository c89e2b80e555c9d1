# The last metadata host in maintenance waits out its notice

Severity: minor. Fixed in 0.6.0.

**Found by** a whole run of the tests on an overloaded machine.

**How it showed.** All nodes were in maintenance and had SIGTERM together. One coordinator stalled for 3 s. Its node stayed for the whole `--drain-on-term`, and logged `drain_given_up`.

**Cause.** The other hosts told that node that it could stop, and left. It still needed its own coordinator's word that nobody needed the host. By then the verdict had lapsed, and without a quorum no new one could come.

**Fix.** A verdict of maintenance stands until another verdict replaces it. A node without a coordinator would have left on it at once. A coordinator also no longer holds its host for the host's own drain, which the node waits for anyway.

**Cost.** If a maintenance is ended while such a host hears no coordinator, it stops with its data, and says so.

**Test.** `test_so_do_all_nodes_that_are_in_maintenance_and_signalled_together[a coordinator stalls]` forces the stall, and failed before the fix.
