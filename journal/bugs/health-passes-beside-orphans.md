# After a restore, `health` passes beside orphans

**How it shows.** A dataset is added after a backup, and that backup is restored. `eshuf orphans` lists the dataset, but `health` passes.

**Cause.** `LossWatch::CountForgotten` returns 0 once any issuer of ids has been closed, as by a restore.

**Open.** The code was read, but no fix was tried, since no time was left to test one before the release. The likely fix drops that early return, and takes a whole census
when the open issuers' watermarks leave an id unexplained. [That listing was costly](../many-epochs.md), so the closed issuers' watermarks should be tried first.
`health` would then fail after most restores until `orphans --remove`, which deletes data for good. Its message must ask for the newest backup first.

**Test.** `test_health_fails_while_there_are_orphans` is expected to fail.
