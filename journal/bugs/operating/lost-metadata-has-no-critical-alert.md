# Lost metadata raised no critical alert

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With etcd's folders emptied, `/readyz` and all teams got 503, but `health` and the metrics counted every
coordinator as ready. Only a warning followed, after 15 minutes. Without a quorum they counted as ready too.

**Cause.** A coordinator called itself ready if it was on its own copy of the board, however old that was. Nothing asked about the metadata.

**Fix.** A coordinator is ready only if it has renewed its lease within the lease's time. `health` counts none as ready while the metadata has no quorum,
is lost or is being restored. `EshufNoCoordinatorReady` is critical after a minute.

**Tests.** `test_no_coordinator_is_ready_while_the_metadata_is_lost`, `test_health_names_each_kind_of_lost_process` and
`test_each_alert_fires_for_its_trouble_alone`.

**Cost.** After an outage of etcd, `/readyz` also waits for the next renewal, which is tried every 0.4 s.

**What else was weighed.** The probe could have run the checks of `/readyz`. But those wait for etcd, so a slow etcd would have made
coordinators seem down.
