# A worker that is heard but cannot be reached fails jobs on three machines

**Found by** an independent tester (a model).

**How it shows.** A firewall drops connections to one of three workers, whose heartbeats still go out. A job shuffles on
the other two, and fails after 120 s with "only 2 of 3 machines could store". If that worker is paused as well, the job
commits at once.

**Cause.** `CopiesWritable` counts every worker that is heard, and a job waits only a fixed time to save its document.

**Fix.** None yet: it is open.

**Test.** `test_a_job_commits_while_one_of_three_workers_takes_no_connection` in `tests/open/test_open_networks.py`,
which is expected to fail.
