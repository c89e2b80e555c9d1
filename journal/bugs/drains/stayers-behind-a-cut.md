# Nodes gave up their drains beside workers that a host still heard

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model), on real processes. No release had this rule.

**How it showed.** Three holders got 200 s of notice as the metadata hosts got SIGTERM for a restart. For 45 s the holders were cut off from the three machines that stayed, while all reached the hosts.
After 32 s the holders took that for a stop of the cluster, and the dataset was lost with their disks.

**Cause.** A node counted a worker's silence only by its own unanswered questions, although the hosts named that worker as staying twice a second.

**Fix.** A worker stays while a host that answers names it. Once that host is silent, the worker's 30 s count from the host's last word at the earliest, unless the worker has said itself that it stops.
The node must also still have waited its own 30 s, so none gives up sooner than before.

**Not enough.** To trust a host only while it answers would let one lost question, or a restart of its coordinator, end the drains at once.

**Test.** `Stopping.AWorkerThatOnlyAHostHearsStillStays`.

**Cost.** A stop of the whole cluster beside a worker that has just died takes until 30 s after the last host that named it has left. With hosts that lack `--drain-on-term`, that is about 5 s more.

**What no rule can tell apart.** A node that has heard the farewell of most hosts, and then reaches neither a host nor a worker that stays for 30 s, sees just what it sees in a stop of the cluster.
