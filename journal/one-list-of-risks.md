# One list of risks

`health` and a worker's `/readyz` each had their own conditions, and an independent tester (a model) found three states in which the probe passed and a rollout destroyed data:
[a cache without its source](bugs/drains/probe-ignores-a-lost-source.md), [a part that was newer than the restored backup](bugs/restores/later-part-is-no-orphan.md) and
[one metadata host](bugs/drains/probe-ignores-the-only-metadata-host.md). The options below were weighed by reading. Only the chosen ones were built, and none was timed.

| option | verdict |
|---|---|
| Add three conditions to the probe | The lists would part again with the next one, as they already had over the room for rebuilds. |
| Fail the probe whenever `health` does | [Refused before](saying-stop.md#a-workers-readyz): an expired certificate or a healed machine's silence would stop a rollout. It would also miss one metadata host, which is healthy. |
| **Both ask `RiskWatch`** | Chosen. Each risk fails the probe. It is a problem of `health` too, unless the cluster is laid out so, or the risk passes by itself, as a drain does. |

Drains and notices do not ask for the whole list, since a drain must wait only for its own worker's data. They share one verdict, `DrainWatch`, which rests on the same findings of the healer, and each unfinished drain is in the list.

## Sources

Kubernetes probes without end. At the pace of `health`, 256 files of each cache about every second, that would be 22 million requests to a store each day, from each coordinator.
So for probes a cache rests 50 ms for each file checked, unless the workers have changed. A check that got no answer counts as none.

A source that vanishes whole, a run of a sixteenth of its files, or a withdrawn root shows at the next check, and all coordinators then know. At first that was all, since a whole pass at the pace of `health` takes over an hour for a million files.
But [a rollout then destroyed a cache](bugs/operating/probe-passes-beside-a-lost-source.md). Now each change of the workers has the probe wait for a whole pass, which runs without a rest.
A change during a pass begins no other, or a large cache on a changing fleet would never be ready. A single file that goes after the pass shows when its turn comes, or at the next step: no probe can know what happens after its look.

## Parts that are newer than the backup

| an upload from before the restore is an orphan if | verdict |
|---|---|
| it is unfinished | The newest backup would leave `health` failing, with nothing to restore. |
| workers hold a document that no part points to | The healer saves a part's document anew with each change of holders, and an upload keeps the old ones. |
| workers hold blocks of an unrecorded part | A part in place has no blocks. |
| **they hold such blocks, or a document whose records are those of no recorded part** | Chosen. What a running load may yet record is left out, so all that is listed can be deleted. |

Blocks alone do not count if a load of their part has begun since: [it may have been refused](bugs/restores/refused-part-is-an-orphan.md). A rollback or a forced start [counts as a restore](bugs/restores/later-part-is-no-orphan-after-a-rollback.md).

An upload that has all its parts may be being joined, so its newer document is listed but never deleted. `orphans --remove` then says to complete or remove the upload.

A restored job may likewise have been committed since. Its epoch can be made again, so it holds up the probe only if its files are in place.
