# The chart's own steps to stop and to upgrade destroyed datasets

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model), with Kubernetes's API server and controllers, and real nodes. No release had the chart.

**How it showed.** The manual said to scale the spot pool to 0. All eight pods stopped at once, gave their drains up after `spot.drainSeconds`, and lost their volumes. The dataset was `damaged`.

**Cause.** The chart gave every stop of a spot pod the deadline of a notice. And `helm uninstall` stopped the spot pool together with all that could take its data.

**Fix.** A spot pod has no deadline: `--drain-on-term` and its grace period are ten years. A machine that is taken away needs no help to keep its own, and the drain saves last copies first in either case.
A `pre-delete` hook scales the pool to 0, and waits for its pods. If the hook is skipped, pods with data wait with their volumes for a coordinator.

| also weighed | why not |
|---|---|
| A short time for evictions, and a long one for scaling | A pod cannot tell a notice from `kubectl drain`. |
| Volumes that outlast their pods | One on a lost machine's own disk would keep its pod from ever starting. |
| The other pods' `preStop` waits for the spot pool | An uninstall deletes the Service, and so every pod's name, at the same time. |

**Cost.** A drain that cannot end, as for lack of room, keeps its pod until an operator acts. An uninstall needs an image that runs, or `--no-hooks`. Whoever overrides the grace period or removes the node, as a node autoscaler may, still sets a deadline.

**Tests.** `tests/kubernetes/test_chart.py` and `test_chart_scripts.py`. The tester's case passes, and the hook has run with its own account against a real API server. No kubelet has run either.
