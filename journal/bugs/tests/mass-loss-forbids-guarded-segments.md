# The simulator forbade copies that a job is meant to make

Severity: minor. Fixed in 0.6.0.

**Found by** the simulator, once other changes had shifted its seeds.

**How it showed.** One of 100 seeds of mass losses said that a job on a cache had made copies before its commit.

**Cause.** Two machines were lost, and two more 4 s later. A job that was still running then copied a finished segment, [as it should once losses recur](../../progress-only-grows.md).
A line of debugging showed that the copy was the safekeeper's. The check is older than that rule, and few jobs there last long enough to meet it.

**Fix.** The check holds until machines have been destroyed at two different times. It goes by what the simulator did, and not by what the coordinator says.

**Cost.** Jobs that end after such a second loss are no longer checked for early copies.
