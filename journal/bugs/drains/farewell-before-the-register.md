# Nodes gave up their drains on the word of coordinators that lacked the register

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model). No release had this rule.

**How it showed.** Every process of three hosts got SIGTERM, as under Slurm, while three holders had notice and a fourth worker was paused for 10 s.
The holders took that for a stop of the cluster, and the dataset was lost.

**Cause.** The coordinators had restarted, and so had etcd. Their farewells named no worker that stays, since they had neither heard that one nor read the register.

**Fix.** An unread register counts as one [worker without an address](stayer-without-an-address.md). That ends when the coordinator has run for 30 s, since all that it has not heard are then long silent.
A host without the flag stays until the others have heard a farewell with the register, or that time is over.

**What failed.** At first such a host still left after 5 s. If etcd was not back by then, every other node waited out its notice. `test_so_do_they_beside_hosts_that_do_not_drain_and_as_slurm_signals_them` showed that.

**Tests.** `Stopping.ACoordinatorWithoutTheRegisterCannotSayThatNobodyStays` and `ItCanOnceAllThatItHasNotHeardAreLongSilent`.

**Cost.** A host whose new coordinator cannot read the register takes up to 40 s to stop, also without the flag if other nodes have it.
