# `/readyz` passes while `health` names a cache's lost source

Severity: loss. Open.

**Found by** an independent tester (a model).

**How it shows.** Three nodes hold a cache of 2,000 files, and the later 1,000 are deleted. `health` at one coordinator names a file, but one worker of three answers 200. A machine is replaced on that answer, and the dataset is lost.

**Cause.** Each coordinator has a `SourceWatch` of its own in memory, so the others do not learn what one has found, and a restart forgets it.
A check takes 256 neighbouring files and, for probes, rests 12.8 s. If the later half of 100,000 files is gone, that takes 40 minutes.

**A possible fix.** Record the finding in etcd, and spread each sample over all files.

**Test.** `test_no_probe_passes_while_health_names_a_caches_lost_source` is expected to fail.
