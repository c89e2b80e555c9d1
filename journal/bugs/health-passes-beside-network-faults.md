# `health` passes beside a worker that gets no large packets, or whose download port is blocked

**Still open.** No fix has been tried.

**Found by** an independent tester (a model), in `commit-gives-up-after-two-minutes.md`. The download port was a guess, which
its test confirms.

**Cause.** `health` goes by heartbeats, and by the calls to doubted workers in `reach.cc`. Both fit into small packets, and
neither uses the download port.

**What a fix needs.** The calls to a doubted worker could be padded, and a failed store could raise the doubt. That worker would
then count as silent, also for healing, and one with a slow link must not.

**Tests.** `test_health_names_a_worker_that_gets_no_large_packets` and `test_health_names_a_worker_whose_download_port_is_blocked`.
Both are expected to fail.
