# S3's refusal came without its reason

Severity: minor. Fixed in 0.3.0.

**Found by** a test that failed once.

**How it showed.** An export failed with "HTTP status 403" in one run, and with "AccessDenied" in the others.

**Cause.** A refused HEAD has no body. The listing that follows it has one, but its error was dropped. Telling every
worker's cause had left the case in which each was refused a HEAD.

**Fix.** The listing's reason is told too.

**Test.** `test_a_store_may_refuse_to_say_that_a_key_is_missing` in `tests/s3/`.

**Cost.** A longer message.
