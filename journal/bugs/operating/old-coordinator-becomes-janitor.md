# A coordinator of 0.4.0 joined an upgraded cluster, and removed an epoch

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A metadata host was replaced from an old image. In one start of three it became the janitor, and removed a forked epoch by the old rule of `--keep-last`.

**Cause.** [Only used folders](old-release-runs-on-new-folders.md) kept the old release out. Workers refuse it, but the janitor needs only etcd.

**Fix.** A coordinator's record on the board has version 2. An older one then cannot read the board, never finds itself on it, and takes no role. New ones ignore its record.
One such record has no lease. It is in no backup, and nothing needs it but the old release, so the stored format is the same.

**What failed.** At first all those records had leases. The next tester paused the new coordinators for 20 s. The old one read a board with only itself, and stayed the janitor for good.

**What was not chosen.** Lower run ids for new coordinators would leave a gap, since the old one evicts colleagues that it cannot talk to.

**Test.** `test_a_coordinator_of_an_earlier_release_is_kept_off_the_board`, and the tester's own with the real 0.4.0.

**Cost.** In an upgrade of one node at a time, old coordinators start no job once a new one is up. To go back after that, every metadata host needs its earlier folder, or a restore.
A third tester found that the manual did not say so.

**Left.** An old coordinator that was the janitor before the upgrade began stays so until it is stopped.
