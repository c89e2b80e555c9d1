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

## A copy of a cluster

At first, a backup that was restored beside its running cluster gave a second one with the same id, and so did `--afresh` with mostly lent workers. An independent tester (a model) lent one worker
of four to such a copy, removed an epoch there, and sent the worker home. The original, which had once been restored, removed the epoch too.

No restore can tell a copy from a move, so the rule works one way: a restore that hears no folder of its own hosts adds one to the id, and a cluster admits earlier counts only.

| option | why not |
|---|---|
| A new id at each such restore | Workers that were off would be shut out. |
| Believe removals only from most machines | A copy's withdrawn tokens and datasets travel by other lists, and its running cluster would still share the id. |
| A list of former ids | The next restore of the same backup would not know the folders. |

The price is a manual step after a move to other hosts and back. Two copies of one backup still get the same id.

## What else the tester found

- One metadata host that had become another cluster with the same secret ended every worker of its former cluster, again and again. A worker now ends only when all its coordinators refuse it.
- A restore under a new secret needs empty coordinators' folders, which the manual now says.
- These held on real processes of 0.5.0 with data: upgrades at once and node by node, with two extra voters that were gone or still ran, and an old backup while the last old worker was off.
  So did the manual's recovery from an id that was drawn by mistake. A folder of 0.5.0 that was upgraded while lent was refused at home, which kept its epoch.

## Where it is checked

A worker with an id asks a coordinator before it opens its folder, since even a start empties `drafts/`. So it no longer starts while no coordinator answers.
A coordinator without a quorum answers from its own folder. Each heartbeat repeats the claim, for coordinators that are replaced under a running worker.
The id is in the name of an empty file, so damage cannot turn a folder into one that joins anybody.

## The list of metadata hosts

etcd's members cannot stand for the list: three members are also what a cluster of five has while two rejoin. A key would be missing between the founding and the first coordinator.
A member's name is published by etcd itself, so it carries the list.
