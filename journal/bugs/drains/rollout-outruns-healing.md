# A rollout on the workers' only probe destroyed a dataset

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** Workers were replaced one at a time with empty disks, and drains outlasted their notice. Each step waited for `/healthz`, which passes as soon as the process runs.

**Fix.** A worker has [a `/readyz`](../../saying-stop.md#a-workers-readyz) that passes only when the next machine may go.

**Tests.** `sim/readiness_test.cc` and `tests/operating/test_readiness.py`.
