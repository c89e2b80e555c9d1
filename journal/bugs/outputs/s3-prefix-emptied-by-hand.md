# An S3 prefix must sometimes be emptied by hand

Severity: failure. Open.

**Found by** an independent audit (by a model).

**How it shows.** A `shuffle` that was killed on another machine, or before a reboot, leaves a draft that refuses every
later one. And if a prefix is emptied just as an export uploads its manifest, that upload can refuse the next export.

**Cause.** S3 cannot make one object's write depend on another object. So nothing stops a writer that only seemed dead.

**Why it is open.** These were weighed, and none was built, since each turns a refusal into a chance of wrong data.

- Taking over after a silence: a paused writer wakes and replaces a shard of the finished output. `If-None-Match` would
  not help for a name that is still free, and some stores ignore it.
- Fencing by multipart uploads: a writer looks for its claim after it has begun each upload, and whoever takes over aborts them all. That
  does stop late writes, but not the deletions with which a paused writer clears up, nor a writer of 0.2.0.
- Taking another boot of the same host name and machine id for a reboot: cloned images share both.
- Replacing a foreign manifest under one's own claim: a late upload looks like an output that somebody copied there. `aws s3 sync`
  may send the manifest before the shards, so their absence proves nothing.

**Test.** `test_the_draft_of_a_machine_that_is_gone_is_taken_over` and
`test_a_late_manifest_does_not_stop_the_next_export` in `tests/s3/`, which are expected to fail.
