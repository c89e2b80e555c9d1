# Every node left the secret in its folder

Severity: leak. Fixed in 0.6.0.

Up to 0.5.0 a node's processes read the secret from `DIR/secret`, which outlived a drain. A metadata host also kept etcd's key, which opens the
metadata. Deleting them at a stop would miss every crash, so both are now passed as files in memory, and the upgrade deletes the old ones.
Test: `tests/operating/test_own_cluster.py`.
