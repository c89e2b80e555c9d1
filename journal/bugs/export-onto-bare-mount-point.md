# An export succeeded onto one host's own disk

**Found by** an independent tester (a model).

**How it showed.** A metadata host had booted without the shared mount. Each export that its coordinator took said "Exported", and shared storage had nothing.

**Cause.** The coordinator made the folder under the bare mount point. The other machines' workers did not find the claim, so the shards went to the one that did, on the same host.

**Fix.** If only workers of the coordinator's machine did the work, a worker of another machine must see the first shard, with the same size and time, before the manifest is written.
If they all miss it for two minutes, which outlasts the caches of NFS, the export fails with the cause.

**A mistake.** At first that worker only had to read a shard. A tester (a model) showed that an earlier export in the real folder passed for it.
Then the times had to be equal to the nanosecond, which failed exports beside a mount by SFTP, as another showed. Whole seconds count now.

**Not taken.** Refusing to make a team's root would have missed the administrator's exports, and roots above the mount point.

**Test.** `test_an_export_is_not_finished_on_the_disk_of_a_host_that_lacks_the_mount` in `tests/faults/test_export_mounts.py`.

**Cost.** One more call in that case. An export to a folder of one host, which the manual never allowed, now fails.

**Limits.** If no other machine answers, nothing can be told, and the export ends as before.
`test_a_lone_host_that_lacks_the_mount_finishes_no_export` is expected to fail.
A shard of the same size that was written to the real folder in the same second passes for this export's, as a tester (a model) showed. The test backdates its earlier shard.
