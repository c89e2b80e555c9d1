# A refused load waits for its idle pipe

Severity: minor. Open.

**How it shows.** A load reads a pipe that stays open and sends nothing, and its team's quota is lowered below what it has stored. The load prints nothing and does not end.
It reports the refusal once the pipe is closed. Its bytes stop counting at the refusal.

**Cause.** The read runs in `Host::Offload`, and cancelling that holds up the process until the work is over. The refused renewal cancels the load, which then waits for the read to return.

**Test.** `test_a_refused_load_ends_while_its_pipe_is_idle` in `tests/open/test_open_idle_load.py` is expected to fail.
