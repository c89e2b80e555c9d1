# `health` passed while the metadata was lost

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With etcd's and the workers' disks lost, every request got a 503, and `health` found no problem.

**Cause.** It told a loss only by unknown data on the workers.

**Fix.** It also makes the check that requests make.

**Test.** `test_a_cluster_that_had_only_teams_is_begun_afresh_on_purpose`.
