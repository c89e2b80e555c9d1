# `/readyz` passed although the next machine held all the metadata

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** With one metadata host, a rollout that followed the probe replaced that host, and all metadata with it.

**Cause.** The probe asked whether all members of etcd vote, and not whether one may be lost.

**Fix.** Once there is a dataset or a team, the probe passes only if the voters on other hosts are a majority, whichever host goes. `health` still passes, as with `--copies 1`: nothing is wrong with a cluster that was laid out so.

**Test.** `test_no_machine_may_go_once_the_only_metadata_host_knows_data` in `tests/operating/test_readiness.py`.
