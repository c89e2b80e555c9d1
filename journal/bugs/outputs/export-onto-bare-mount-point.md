# An export succeeded onto one host's own disk

Severity: loss. Fixed in 0.3.0.

**Found by** independent testers (models), four times.

**How it showed.** A metadata host had booted without the shared mount. Its coordinator said "Exported", and shared storage had nothing, or
142 of 200 shards. A worker without the mount could also vouch for a damaged shard by reading its own disk's copy.

**Cause.** The coordinator made the folder under the bare mount point, where the workers of its own host saw it too.

**What failed.** Three fixes took a shard for proof that another machine saw the same folder: one that it could read, one with the same size
and nanosecond, which failed exports beside a mount by SFTP, and one with the same size and second. But both folders can hold the same shards.
They also asked only if no other machine had done any work, and took silence for a yes.

**Fix.** The coordinator writes a file with a random name before any work. A worker of another machine must find it, unless the cluster has no
other machine, silent ones included. Each worker must find it before it writes or reads a shard, and the coordinator before it finishes.
The marker lies in the output folder itself and not among the notes, since NFS would remember that folder as missing in a repeated export.

**Not taken.** Refusing to make a team's root would have missed the administrator's exports, and roots above the mount point.

**Tests.** `tests/faults/test_export_mounts.py`.

**Cost.** One file and one call for each export, and one `stat` for each shard. Repeating an export needs the right to write, even if all is
whole. An export fails after two minutes if only its coordinator's machine is left and the others have not been drained.
