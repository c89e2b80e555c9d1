# A job failed when it had given way a hundred times

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A job was admitted, ran out of room, and was admitted again at once. The hundredth time it failed,
although a job that has started is promised to commit.

**Cause.** The limit was meant for disks that refuse writes while they report room, but it counted every kind of lack.

**Fix.** There is no limit. A job rests a little longer each time, up to 30 s, and its status says so.

**Test.** `FullDisks.AJobDoesNotFailHoweverOftenItGivesWay`.

**Cost.** On disks that refuse writes for good, as under a quota, a job tries until it is cancelled. Only the log names
the disks' error.
