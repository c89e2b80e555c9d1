# A download outlived its job, or its token

Severity: leak. Fixed in 0.3.0.

**Found by** two independent testers (models).

**How it showed.** After `rm`, a download went on for all that the worker had read ahead. After `revoke`, it went on if the worker
could not reach a coordinator.

**Cause.** The worker asked every 2 s, and cut the download only for a refusal. It ignored "no such job", and silence.

**Fix.** A download lasts until 4 s after the last question that a coordinator confirmed, and the worker asks every second. "No
such job" ends it too, also for the administrator. Confirming no longer needs the epoch's document, so a download that waits for
that document's rebuild is not cut.

**Test.** `test_a_download_lasts_only_while_a_coordinator_confirms_it`.

**Cost.** An outage of all coordinators or of etcd for about 3 s cuts teams' HTTP downloads, which must then resume by `Range`. That
can include an election. A worker asks twice as often for each token and job that it is serving.
