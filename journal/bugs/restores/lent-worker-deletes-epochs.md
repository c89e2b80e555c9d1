# A lent worker made its own cluster delete every epoch

Severity: loss. Fixed in 0.6.0.

Up to 0.5.0 a folder joined any cluster. `orphans --remove` in the other one marked its owners as finished, and its own cluster, once restored,
believed that list. Folders now [know their cluster](../../cluster-identity.md). Tests: `tests/operating/test_own_cluster.py` and `sim/lent_worker_test.cc`.
