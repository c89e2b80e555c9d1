# `/readyz` passed while `health` names a cache's lost source

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Three nodes hold a cache of 2,000 files, and the later 1,000 are deleted. `health` at one coordinator names a file, but one worker of three answers 200. A machine is replaced on that answer, and the dataset is lost.

**Cause.** Each coordinator has a `SourceWatch` of its own in memory, so the others do not learn what one has found, and a restart forgets it.
A check takes 256 neighbouring files and, for probes, rests 12.8 s. If the later half of 100,000 files is gone, that takes 40 minutes.

**Fix.** A refusal is stored in etcd, and stays until some coordinator has seen those files again. Each sample of 16 files spans the whole cache.
That alone would still miss one file among many, so after a change of the workers the probe also waits for a pass over all files. [The design](../../one-list-of-risks.md#sources) has the limits.

**Cost.** Each step of a rollout has each probed coordinator ask for every file once, 16 at a time. At 20 ms a request that would be two minutes for 100,000 files, which was not timed.

**Tests.** `test_no_probe_passes_while_health_names_a_caches_lost_source`, and `test_after_a_restart_of_a_worker_the_probe_waits_for_all_of_a_caches_files`.
