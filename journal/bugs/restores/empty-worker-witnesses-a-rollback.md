# A new, empty worker counted as a witness against a rollback

Severity: leak. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** The metadata hosts' whole disks go back to before a revocation, and the three machines that know of it are down. The coordinators rightly answer 503.
Then a new machine joins. The revoked token lists jobs and removes an epoch, which stays removed once the old workers are back.

**Cause.** `RollbackWatch::HearsWitnesses` asks only whether a worker is live and not on a metadata host.

**Fix.** A witness must have a milestone, and a worker gets its first only from a coordinator that has heard witnesses. The first idea, a folder that had one when its process started, would have failed at the new worker's next restart.

That alone failed 5 of the simulator's 100 mass losses: with three machines gone and no milestone on the others, a coordinator that restarted committed no job. Counting a majority of heard machines would let a few new ones outvote the witnesses.
But only a start of etcd from its disks can be a rollback. Each now puts a random mark into the members' names, and the metadata records the marks after which a witness was heard. A mere restart of a coordinator waits for nobody.

**Cost.** After a start from the disks with three machines silent and all other workers empty, the operator must start or drain the silent ones. Nothing tells that from a rollback.

**Limit.** The folders of 0.5.0 have no milestone. So a coordinator that finds none in the metadata also counts a worker whose folder is older than its process.
After a rollback to before the upgrade, a new worker that has been restarted therefore counts.

**Test.** `test_an_empty_worker_is_no_witness_against_a_rollback`, which also restarts both, and `Rollback.EmptiedWorkersAreNoWitnessesAndOnlyAStartOfEtcdNeedsAny`.
