# Leads on caches whose files move

Severity: minor. Not changed.

**Found by** independent testers (models), as leads. `tests/faults/test_moved_caches.py` tries the first three. None led to a change of the code.

- **`cat` does not name a missing file after a whole restart.** That could not be repeated.
- **A backup from before the move.** While the backup's own document is still on some disk, a restore returns to the old path. `health` names that, and if
  workers are lost, reads fail until the load is repeated. That mends it, also after all workers are lost. The old document is deleted soon after the move, and from then on a restore
  finds the new path by itself. The test first expected that in both cases.
- **A removed cache cannot be moved.** No load can name it. `health` still watches its files, and a link at the old path brings its epochs back.
- **The only machines that have a cache's mount reboot.** That was [a bug](../jobs/cache-job-fails-while-its-mounts-reboot.md).
