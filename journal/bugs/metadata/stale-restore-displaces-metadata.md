# A cluster that was once restored displaced newer metadata

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A backup was restored while the metadata hosts ran on wrong folders. The operator went back to the right
ones and worked on. When two hosts later booted on the wrong folders again, each true member joined them, `health` passed,
and the newer datasets were gone.

**Cause.** A member followed any quorum that had ever restored a backup, or removed orphans.

**Fix.** A restore records when it ended. A member follows only if its own log was last written before that. Nothing but
time tells a disk that was given up for the restore from one that was taken up again. A wrong clock either makes the member
wait, or leaves the earlier behaviour, in which its data is set aside and not deleted.

**Test.** `test_a_disk_that_was_in_use_after_a_restore_elsewhere_is_kept` in `tests/cluster/test_etcd_identity.py`.

**Cost.** An old disk that was copied without its times, or meets a cluster that 0.2.0 restored, waits until it is moved away.
