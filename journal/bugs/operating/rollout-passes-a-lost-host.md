# A rollout of the chart did not wait for a lost host

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model), with Kubernetes's API server and controllers. No release had the chart.

**How it showed.** With one metadata host lost and all pods unready, a rollout stopped a second host, which cost the quorum.

**Cause.** With `podManagementPolicy: Parallel`, the controller stops a pool's highest pod without a look at the others. Budgets do not bind it.

**Fix.** The controller still deletes that pod, but its `preStop` hook holds the SIGTERM back until the pod's probe passes. It serves and votes meanwhile, and the controller touches no other.
The hook knows a rollout by the pod's revision, so a pod that an operator deletes, as for a restore, stops at once. A spot pod needs no such wait, since it drains.

| also weighed | why not |
|---|---|
| `OrderedReady` | No pod is ready before the others run, so the second would never be made. |
| `OnDelete` | `helm upgrade` and `kubectl rollout restart` would restart nothing. |
| `maxUnavailable` of a StatefulSet | It is behind a feature gate in the versions that the chart supports. |

**Cost.** The grace period is ten years, so Kubernetes kills no pod that hangs. One that runs with bad settings must be stopped by hand.

**Tests.** `tests/kubernetes/test_chart_scripts.py`. The earlier expected failure asked for one of the first two rejected settings, and was replaced. The hook has also run against a real API server, but under no kubelet.
