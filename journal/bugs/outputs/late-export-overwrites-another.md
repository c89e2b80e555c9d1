# A late writer of one export got into the next

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model), and by an independent audit (by a model).

**How it showed.** A paused worker or coordinator woke after its folder had been emptied and used for another epoch, and
replaced that epoch's shards. In S3 the manifest was then made from the notes of both, so `verify` passed.

**Cause.** Writers never looked whether the folder was still theirs, notes did not say whose they were, and a shard
counted as written if a note had its size.

**Fix.** Never replacing a shard (see [publishing](../../publishing.md)) left the late file in place whenever it came first, and the index,
card and manifest could still be replaced. Now each write looks for the claim first, notes carry the claim's name, the
manifest is the epoch's own, and an export ends only when it has written or read every shard itself. A later look never
claims an emptied folder again. S3 cannot fence a write that is already on its way: if one takes a free name, `verify`
and a repeated export fail.

**Test.** `SharedOutput.AnAttemptWhoseFolderWasEmptiedChangesNothing`, `AShardOfAnotherOutputIsNoticed`, and
`test_a_late_upload_never_becomes_part_of_the_next_export`.

**Cost.** Two more look-ups for each shard that is written, and one more survey of the folder. Coordinators that share
an export read each other's shards. An unfinished export of 0.2.0 has its shards written again.
