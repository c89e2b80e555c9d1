# One long pattern froze a coordinator

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A read-only token submitted a pattern of 1 MB to a team with 200 datasets. The coordinator answered nobody
for 17 s.

**Cause.** Nothing limited a pattern's length, and it was matched against every name on the event loop.

**Fix.** A name or pattern has at most 500 bytes, which is twice the longest name. Matching runs on another thread.

**Test.** `test_a_pattern_past_the_length_limit_is_refused`.

**Cost.** None.
