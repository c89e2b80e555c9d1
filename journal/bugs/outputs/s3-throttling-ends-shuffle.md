# A minute of SlowDown ended a whole shuffle or load

Severity: failure. Fixed in 0.4.0.

**Found by** an independent tester (a model).

**Cause.** A throttled request used up one of twelve attempts, which last about 40 s together.

**Fix.** The statuses 503 and 429 use up none, unless `AWS_MAX_ATTEMPTS` is set. The pauses still grow to 10 s, so each thread slows down by
itself. One request fails after 15 minutes of that. Without any limit, a worker's thread would keep its memory for a load that has long gone.
The cleaning up after an interrupt keeps the twelve attempts.

**Test.** `test_throttling_outlasts_the_attempts_of_a_shuffle_and_of_a_load` in `tests/s3/`.
