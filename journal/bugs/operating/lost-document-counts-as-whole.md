# A dataset without its document counted as whole

Severity: wrong answer. Fixed in 0.4.0.

**Found by** a tester (a model), who destroyed the three holders of a document and restarted the coordinators.

**How it showed.** `blobs_lost` stayed 0, `dataset list` said `ready`, and no shipped alert fired. `health` did fail.

**Cause.** The healer counted losses from the document's list, so a look that could not read the list counted nothing. And
the listing showed only the record in etcd, which says nothing about copies.

**Fix.** Such a look counts the document itself. The report names the datasets with a lost blob, and the listing calls them
`damaged`. A new healer keeps its predecessor's verdict until it has looked. `EshufUnhealthy` fires on any problem of `health`.

**Test.** `Damaged.*` in the simulator, and `test_each_alert_fires_for_its_trouble_alone`.

**Cost.** A listing of datasets reads one more key.
