# `health` passed beside a worker that got no large packets, or whose download port was blocked

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model), in [commit-gives-up-after-two-minutes](../jobs/commit-gives-up-after-two-minutes.md). The download port was a guess.

**Cause.** `health` went by heartbeats, and by the calls to doubted workers in `reach.cc`. Both fit into small packets, and
neither uses the download port.

**Fix.** Each look of `health` has every worker echo 10 KiB, and connects to its download port. A worker is named only if that keeps failing
while it answers 15 small calls in a row, so a busy or paused one is not.

**Way not taken.** Padding the calls to doubted workers would have made such a worker count as silent. Healing would then move its data,
and a slow link could set that off.

**Tests.** `test_health_names_a_worker_that_gets_no_large_packets` and `test_health_names_a_worker_whose_download_port_is_blocked`.
The second had blocked the port after the record port. Under `cluster up` that is not the download port, so it could never have passed.

**Cost.** A look moves 20 KiB and opens one connection for each worker. It takes 1.2 s beside a worker that has just been paused, and 3 s beside
a broken path. Firewalls must let the coordinators reach the download ports. Only the paths from the asking coordinator are tried.

**Then.** A second tester showed that a coordinator's way to the worker on its own machine passes no firewall. So workers of up to three other machines now try
that port too, and it is named if all that answer fail. Metadata hosts come first, since firewalls must let those through already. With only one, some other worker must be let through.
`test_health_names_a_blocked_download_port_on_the_coordinators_machine` shows it.
