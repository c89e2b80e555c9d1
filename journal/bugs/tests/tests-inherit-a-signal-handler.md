# A test hung for good after a failed `fit`

Severity: minor. Fixed in 0.5.0.

**Found by** a full run of the tests.

**How it showed.** `test_a_rank_and_its_fork_read_over_tls` had not ended after 25 minutes. Its pool's process waited for a lock, and had a handler for SIGTERM.

**Cause.** A pool ends its processes by that signal. Lightning takes its handler back only at its teardown, which a new test of an error within `on_exception` skips. That
is by reading: I did not find which test had run before in that process.

**Fix.** Each test begins with the default handler.
