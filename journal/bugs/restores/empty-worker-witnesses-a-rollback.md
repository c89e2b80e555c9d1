# A new, empty worker counts as a witness against a rollback

Severity: leak. Open.

**Found by** an independent tester (a model).

**How it shows.** The metadata hosts' whole disks go back to before a revocation, and the three machines that know of it are down. The coordinators rightly answer 503.
Then a new machine joins. The revoked token lists jobs and removes an epoch, which stays removed once the old workers are back.

**Cause.** `RollbackWatch::HearsWitnesses` asks only whether a worker is live and not on a metadata host.

**A possible fix.** Count only a worker whose folder had a milestone when its process started.

**Test.** `test_an_empty_worker_is_no_witness_against_a_rollback` is expected to fail.
