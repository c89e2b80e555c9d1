# A writer that was killed while it bid blocked its S3 folder

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** Every repeat was told that another eshuf was writing.

**Cause.** A bid was empty, so nobody could tell that its writer had ended.

**Fix.** A bid names its process as the claim does, and the same machine removes it. Another machine still cannot tell a
dead writer from a paused one, and refuses the folder.

**Test.** `test_a_writer_that_was_killed_while_it_bid_keeps_nobody_out`.

**Cost.** None.
