# A write that failed at `close` counted as done

Severity: loss. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** On an `rclone mount` whose store was full, `shuffle` reported 32 shards and exited 0. The store held 16.

**Cause.** Files were synced and renamed, and closed only by a destructor, which dropped the result. Such a mount does nothing at
`fsync`, and uploads at `close`.

**Fix.** A file is synced and closed before it gets its name, and a failure of either fails the write.

**Test.** `test_a_failure_that_only_closing_a_file_tells_is_a_failure`, in which a seccomp filter fails the call.

**Cost.** None.
