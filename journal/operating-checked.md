# The new rules of operation, checked under load

## The problem

Restores, notices, the healer and folders were redesigned at once, and each change had been tested by itself. An independent tester (a model), who wrote none of
that code, recorded clients under faults as in [promises-checked](promises-checked.md), and compared each record with the manual. The recorder and its checker are
the earlier ones, brought up to date. They are not part of this repository.

## What the checker learned

| promise | how it is checked |
|---|---|
| A restore closes every team. | No request of a team succeeds from the loss of the metadata to its confirmation, and it gets a 401 at no other time. |
| Only `--keep-access` gives access back, and never what was withdrawn. | Two teams are made for each restore, with a root, a share, a token, and a token that is revoked after the backup. One keeps its access. Each item is tried, and `--dry-run` is read. |
| Nothing of a closed team runs, expires or is deleted. | The jobs are listed twice, 2 to 12 s apart, and the disks' files before the loss and before the confirmations. |
| SIGTERM drains until that is done or the time is up. | The node's log and its time. The disk of a drained node is wiped, unless it holds metadata. |
| SIGINT, and SIGTERM after `cluster stop`, do not drain. | The same. |
| A worker's `/readyz` paces a rollout. | Four disks are replaced, one after the other, with no other wait. |
| Machines may keep leaving. | Seven of nine get notice, 2 s apart. Four lose their disks, 10 s apart. Two such runs have no caches, and keep no files that they loaded. |
| A folder belongs to one cluster. | A machine starts with its disk from a cluster of the same names and secret, and its workers' files must not change. The id must outlast restores. |
| No folder has the secret. | Disks are searched for it and for private keys, after each notice and at the end. |
| `--run` says what `--keep-last` counts. | Runs join any seeds, datasets and exclusions, some with falling numbers. No epoch may go early, and none stay. |
| The manifest is `_manifest.json`. | Every folder of `get` and `export`. |

To show that it can fail, sound records were changed in 30 ways, 15 of them for these promises. It noticed each.

## The runs

Each had 8 or 10 teams on ten nodes with their own disks and network namespaces (one had eight nodes with 20 workers), and 2 to 4 minutes of faults. Two ran at a time on four cores of
a busy machine, so datasets had up to about 30 MB and no time here is a measurement.

| commit | runs | events | jobs | faults | of them restores | notices (drained in time) | broken promises |
|---|---|---|---|---|---|---|---|
| `03d601e7` | 10 | 106,898 | 6,713 | 121 | 15 | 52 (22) | 0 |
| `01d33708` | 2 | 22,481 | 1,315 | 25 | 4 | 10 (2) | 0 |
| `2e5ce012`, after the last fixes | 4 | 36,583 | 1,964 | 45 | 6 | 12 (6) | 0 |

Clients went on during 21 of the 25 restores, and in four runs other machines got notice, lost power or were cut off meanwhile. The other faults included
wiped, rolled-back, full, hung and damaged disks, stalls, partitions, changed sources and a wrong clock, with racks and caches.

## What the checker reported, and why

It reported 87 violations in four runs of the first commit. The checker was changed for each cause, and the same records were checked again.

| reports | cause | change |
|---|---|---|
| 75 | The reference took the epoch of `--after` to be the one before, which named runs had made untrue. | Corrected. |
| 4 | Teams were taken to be closed by a restore that came before they were made. | Corrected. |
| 4 | After a restore, a dataset of the backup was taken for a later one of the same name. | Corrected. |
| 1 | `--keep-last` removed an epoch 7 s after its successor's commit, soon after a restore. The manual names no time, and the cause was not found. | It may take 15 s, as an expiry may. |
| 3 | A backup had a load unfinished, and its blocks still had five copies 45 s after the team's confirmation. The healer sweeps no restored upload, on purpose. | Such blocks may have more copies, but not fewer. |

## Leads

- Most notices ran out of their 10 to 40 s. They said so and kept their disks, so only 30 drains were tested by what followed.
- While notices came every 2 s, no node learned what its drain waited for until 4 to 6 s after the last one, which was 16 to 18 s after the first. That was seen on the first and
  the last commit. The healer was copying meanwhile. Whether the busy cores or the checks are the cause is not known.
- A notice waits up to 35 s for a load that is under way, even one that itself waits for machines.

Not tried: `vote-empty`, `resume-anyway`, `restore --afresh`, a restore that reaches no worker's memory, a metadata host with another list, upgrades, S3, TLS and the loaders.
