# Notice beside a restart of the metadata host was taken for a stop of the cluster

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** All workers got notice as the only host was restarted. They left undrained, although a successor joined 20 s into a notice of 3,000 s.

**Fix.** The guess is gone, and [the operator says when a cluster stops](../../saying-stop.md).

**Tests.** `test_a_notice_waits_for_a_successor_whenever_the_host_restarts` and `Stopping.ARestartOfTheOnlyHostEndsNoNotice`.
