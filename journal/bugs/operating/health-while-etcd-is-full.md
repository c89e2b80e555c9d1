# `health` passed while etcd refused loads for space

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With the metadata near etcd's quota, each load of a wide table was refused, and `health` passed in
between.

**Cause.** The coordinators cleared the alarm whenever a trial write of 64 KiB fitted.

**Fix.** The trial is as large as the largest transaction, so the alarm stays while any write would be
refused. It is made twice, since a shrunk file grows again with the first writes; one trial was not enough. A
coordinator reports etcd as full until its trials succeed.

**Test.** `test_etcd_stays_full_while_its_largest_write_is_refused` in `tests/operating/test_health.py`.

**Cost.** The last MiB of the quota cannot be used once the alarm has been raised.
