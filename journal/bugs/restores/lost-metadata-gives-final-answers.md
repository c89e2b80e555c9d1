# Lost metadata gave final answers

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Between the loss of etcd and the restore, valid tokens got 401 and committed epochs 404. A load was confirmed, and then
blocked the restore.

**Cause.** Empty metadata looked like that of a new cluster to all but `health`, `backup` and drains.

**Fix.** Metadata counts as lost if it has never been used, while a disk holds a list of witnesses or data. Requests about teams, datasets and
jobs then get 503, also at signed addresses. `restore --afresh` accepts the loss: nothing else could tell that from a restore that is late.

**Tests.** `test_lost_metadata_answers_503_until_it_is_restored`, and `test_a_cluster_that_had_only_teams_is_begun_afresh_on_purpose`.

**Cost.** An administrator's listing, load or 404 reads etcd once more, at most every 0.3 s. Before a cluster's first use, it asks all workers.

**What failed.** The check first preceded all of an administrator's requests, also those of jobs. That small shift in timing took
`WavePace.AHiccupCostsAboutItsLengthAndMarksNoWorker` from within its 7 s to 7.3 s, so that test has little margin.

**Limit.** A coordinator with a new folder that hears no worker yet cannot tell.
