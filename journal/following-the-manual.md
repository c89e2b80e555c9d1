# Following the manual on a fresh clone

**Problem.** The manual had been rewritten, and its tests were written by authors who knew the code. So a model that had not read the code followed it.

| what | result |
|---|---|
| README and tutorial | As printed. PyTorch came from conda-forge, since PyPI could not be reached. |
| the wheel | It ran a cluster job on Python 3.10, and Parquet on 3.12 with conda-forge's pyarrow 25.0.0. With pyarrow 24, the command said what to install. |
| the chart, on one node | Autoscaling failed, as below. A backup and a restore worked, but the page did not say how. |
| roles | A web identity, a container, an instance and a root's profile, against MinIO and the mocks. |
| priorities and weights | An urgent job waited 0 s, while others of its team waited up to 6. Of two teams' twelve jobs, the last waited 3 s at weight 3, and 8 s at weight 1. One run. |
| tokens and certificates | As printed. A renewed certificate was served within 2 s. |
| metrics | Prometheus answered all 19 queries of the dashboard, and the autoscaler's two were 0 when idle. Grafana was not at hand. |
| a notice, a restore, an upgrade from 0.5.0 and back | As printed, with the same bytes afterwards. The page did not say that `health` fails for a minute after a notice. |

## Leaving a pool's size to an autoscaler

The manual said to set `spot.replicas=null`, and a test rendered that correctly. But with `--reuse-values`, Helm 4.2 dropped the null and kept the old number.
That upgrade passed. After `kubectl scale`, the next one failed with a conflict over the field.

| option | verdict |
|---|---|
| document `--force-conflicts` | Not tried. Each upgrade would undo the autoscaler's work. |
| a value `auto` that leaves the field out | Failed. Kubernetes gives a field that loses its last owner its default, so a pool of two pods shrank to one. |
| `auto` renders the size that `lookup` finds, and otherwise nothing | Chosen. An autoscaler that acts in mid-upgrade can still cause a conflict. Argo CD cannot look up, and so leaves the field out. |

Rendering a chart says nothing about its upgrades, so the new test runs them on a kubelet.
