# The chart could cost spot workers their disks undrained

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model), with Kubernetes's own API server and controllers. No release had the chart. The tester showed what Kubernetes does, and not the loss itself.

| how it showed | cause | fix |
|---|---|---|
| Of three spot machines with notice, only one pod got SIGTERM. None did while any worker was unready. | The pool had a disruption budget, but a spot machine goes whatever the answer is. | The spot pool has none. |
| `spot.replicas=null` shrank the pool to one pod. | A StatefulSet without that field gets 1. | With `auto` or `null`, the chart keeps the running pool's number. |
| Workers filled the node's disk past the kubelet's threshold, where it evicts without grace. | The data lay in an `emptyDir`. | Each spot pod has an ephemeral volume of `spot.storage`. |

A `sizeLimit` on the `emptyDir` was rejected: the worker cannot see it, and passing it is another eviction without grace.

**Tests.** `tests/kubernetes/test_chart.py` checks the rendered objects. The tester's cases for the first two pass against a real API server. No kubelet has run the ephemeral volumes: the test on one node could not build its image.

**Cost.** Spot workers need a storage class. Nothing stops an operator from evicting all of them at once, which at first [lost data](charts-stop-destroys-datasets.md).
