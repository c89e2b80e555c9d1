# A load that ended after the restored backup was no orphan

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A backup was taken between two parts of a load. After its restore `orphans` listed nothing, and `health` and `/readyz` passed. Nothing healed the later part, so a rollout destroyed it, and the newer backup gave a damaged dataset.

**Cause.** Orphans were only the ids that the metadata lacks. The upload's id is in the backup.

**Fix.** An upload from before a restore is an orphan while workers hold blocks of a part that is neither recorded nor being loaded, or a document that describes no recorded part.
`orphans --remove` deletes only those. [The design](../../one-list-of-risks.md#parts-that-are-newer-than-the-backup) has the rules that were too wide or too narrow.

**Cost.** While such an upload is unfinished, a coordinator that is asked for its health or probed has the workers list its blobs every 20 s.

**Tests.** `tests/operating/test_risks.py`.
