# A worker that was heard but could not be reached failed jobs on three machines

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A firewall dropped connections to one of three workers, whose heartbeats still went out. A job
shuffled on the other two, and failed after 120 s with "only 2 of 3 machines could store". `health` passed.

**Cause.** A worker was live for as long as it was heard, and a document needs a copy on each of three live machines.

**Fix.** A worker that leaves a call unanswered is called again, with a request that needs neither its disk nor its
memory. After 5 s without an answer its heartbeats are ignored, until it answers or restarts. So it is simply silent, for
jobs, loads, readers and the healer alike, and `health` says why.

**Test.** `test_a_job_commits_while_one_of_three_workers_takes_no_connection` in `tests/faults/test_firewalls.py`.

**Cost.** The first job at each coordinator waits about 10 s. Such a worker's copies are made again elsewhere.
