# Nodes gave up their drains on the word of coordinators that lacked the register

**Found by** an independent tester (a model). No release had this rule.

**How it showed.** Every process of three hosts got SIGTERM, as under Slurm, while three holders had notice and a fourth worker was paused for 10 s.
The holders took that for a stop of the cluster, and the dataset was lost.

**Cause.** The coordinators had restarted, and so had etcd. Their farewells named no worker that stays, since they had neither heard that one nor read the register.

**Fix.** An unread register counts as one [worker without an address](stayer-without-an-address.md). That ends when the coordinator has run for 30 s, since all that it has not heard are then long silent.

**Tests.** `Stopping.ACoordinatorWithoutTheRegisterCannotSayThatNobodyStays` and `ItCanOnceAllThatItHasNotHeardAreLongSilent`.

**Cost.** If a host without the flag leaves before its new coordinator has read the register, a stop of the whole cluster takes the whole notice.
