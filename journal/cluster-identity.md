# A folder knows its cluster

## The problem

One of four worker machines was lent to a staging cluster with its folder. Staging's `health` failed over the unknown data, so its
operator ran `orphans --remove`. The worker noted those owners as finished and went home. Its own cluster, which had once been
restored and so believed such notes, deleted all three epochs. The secret was no protection: a folder took whichever it was started with.

An id cures that. The hard part is empty metadata, which is either a new cluster or an old one after a loss. The first must not
take in a lent worker, and the second must not shut out its own.

## When the id is drawn

| option | why not |
|---|---|
| When a coordinator finds none | After a loss the coordinators start first. They would name a new cluster, and refuse every old worker. |
| From the secret | Two clusters may share one, and changing it would orphan all folders. |
| etcd's own cluster id | Every restore founds a new etcd. |
| At the first request that may change something | A trainer's failed `submit` during an unnoticed loss would draw it. |
| **Once the metadata is in use** | Chosen. The first use, the upgrade, an old backup and `--afresh` are then one case: metadata in use without an id takes that of its folders, or draws one. |

A background check alone leaves a second in which workers have data and no id. So the answer to the first change waits until the live workers have been told.

## What empty metadata admits

It must hear its workers, since they show that it was lost. A folder therefore also keeps short marks of the secret and of the metadata hosts with which it last ran.
They never overrule an id, so a new secret or new hosts cost nothing.

- Another secret: refused. A new staging cluster stays usable beside a lent worker.
- The same secret: heard, and the cluster answers 503 until a restore. A restore refuses if it would have to choose between two ids. `--afresh` also refuses if the only
  folders with an id come from other hosts and most folders are new.

Still possible: a new cluster with the same secret, at least half of whose workers are lent, and an operator who says `--afresh`. That looks exactly like a move to new hosts.
Drawing a new id at `--afresh` would close it, but the old etcd disks could then never be put back. A backup that is restored beside its running cluster also makes a second one with the same id.

## Where it is checked

A worker with an id asks a coordinator before it opens its folder, since even a start empties `drafts/`. So it no longer starts while no coordinator answers.
A coordinator without a quorum answers from its own folder. Each heartbeat repeats the claim, for coordinators that are replaced under a running worker.
The id is in the name of an empty file, so damage cannot turn a folder into one that joins anybody.

## The list of metadata hosts

etcd's members cannot stand for the list: three members are also what a cluster of five has while two rejoin. A key would be missing between the founding and the first coordinator.
A member's name is published by etcd itself, so it carries the list.
