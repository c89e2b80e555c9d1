# A refused load waits for its idle pipe

Severity: minor. Fixed in 0.6.0.

**How it shows.** A load reads a pipe that stays open and sends nothing, and its team's quota is lowered below what it has stored. The load prints nothing and does not end.
It reports the refusal once the pipe is closed. Its bytes stop counting at the refusal.

**Cause.** The read runs in `Host::Offload`, and cancelling that holds up the process until the work is over. The refused renewal cancels the load, which then waits for the read to return.

**Fix.** The load reads under a `ReadMonitor`, which throws once the load has ended, and a read of a pipe asks it ten times a second. That also ends a read that waits for a store.

**Cost.** One `poll` for each read of a pipe.

**Test.** `test_a_refused_load_ends_while_its_pipe_is_idle`.
