# A sweep that the workers heard only in part ended roots that nobody withdrew

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model), in [an earlier fix](withdrawal-between-two-restores.md). No release had it.

**How it showed.** In a cluster that had been restored, `team set` only added a root. The coordinator was killed in it, the metadata was lost, and the restore left out some of the old roots.

**Cause.** A sweep and the marks of the roots that it spares were one transaction in etcd, but workers are told range by range. One kept the sweep without all of those marks.

**Fix.** The marks are stored and confirmed first, and the sweep after them. Marks whose sweep never came can spare too much under that number. The second sweep of the next withdrawal has none of those.

**Not taken.** Confirming one sweep together with the marks of the next would save a round. But a worker could then hear the marks alone, and both sweeps of a later withdrawal could spare too much.

**Test.** `test_a_change_of_roots_that_is_cut_short_ends_none_that_it_kept`.

**Cost.** Once a cluster has been restored, a change of roots asks the workers five times in place of three.
