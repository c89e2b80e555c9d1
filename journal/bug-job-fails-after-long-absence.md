# A job fails after 90 s without any holder of a block

**Found by** an independent audit (by a model).

**How it shows.** All three holders of a block are paused for over 90 s. The job fails, although its input is intact,
and commits if it is submitted again when they are back.

**Cause.** A job cannot tell a long absence from a loss, and gives up after a fixed time.

**Fix.** None yet: it is open.

**Test.** `test_a_job_outlasts_a_long_absence_of_its_input` in `tests/open/test_open_jobs.py`, which is expected to
fail. It waits out the 90 s, so it runs only with `-m large`.
