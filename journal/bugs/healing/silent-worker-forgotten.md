# A restart forgot a silent worker

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After a restart of the whole cluster, `health` passed with one node down, and `drain` knew no such
worker.

**Cause.** etcd held only the number of machines, and that for ten minutes.

**Fix.** etcd holds the id, name and machine of each worker until another takes its name. The number that an earlier
release left becomes that many stand-ins, which go as machines are heard.

**Test.** `Losses.ALoadWaitsForASilentMachineUntilThatIsDrained`, with a restart.

**Cost.** One key of about 60 bytes for each worker. It is not in backups, so a cluster on new metadata knows only the
workers that it has heard since.
