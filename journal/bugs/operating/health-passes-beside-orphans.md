# After a restore, `health` passed beside orphans

Severity: wrong answer. Fixed in 0.5.0.

**Found by** a model. Its role was not recorded.

**How it showed.** A dataset was added after a backup, and that backup was restored. `eshuf orphans` listed the dataset, but `health` passed, although the manual says that it fails.

**Cause.** The count that `health` used was 0 once any issuer of ids had been closed, as by a restore. That is right for telling whether the metadata is lost, but not for `health`.

**Fix.** `health` has a count of its own. It tries the watermarks of the open issuers, then those of the closed ones, and takes a whole census only if an id is still
unexplained, since [that listing is costly](../../many-epochs.md). The message asks for the newest backup, and does not name `--remove`. `eshuf orphans` names it only after the same advice.

**Test.** `test_health_fails_while_there_are_orphans`. It also shows that a newer backup ends the problem, and that `orphans --remove` does.

**Cost.** `health` fails after most restores, until the operator has decided. Meanwhile each look lists all live owners.

**What was considered.** Dropping the early return for all callers would have blocked the drains and notices of a cluster that 0.2.0 restored, which has no record of its last restore.
