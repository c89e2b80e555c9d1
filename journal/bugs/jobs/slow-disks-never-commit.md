# A job on slow disks could not commit

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** One job stalled for 61 s at its end. In the simulator, 1,000 shards on disks that take 20 ms a call
never committed.

**Cause.** A holder had 2 s to say where 256 shards end. Its segment was then made again on a disk that was no quicker.

**Fix.** It is asked for 16 at a time, and the wait doubles after each failure, up to a minute.

**Test.** `JobsEnd.SlowDisksGetTheTimeToFindWhereShardsEnd`.

**Cost.** More calls for jobs with very many shards in a segment.

Only doubling the wait did not do: the calls that had been given up still kept the disk busy.
