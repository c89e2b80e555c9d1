# A signal does not end a shuffle to S3 while its issuer of keys is silent

Severity: minor. Open.

**Found by** an independent tester (a model).

**How it shows.** SIGINT and SIGTERM do not end `shuffle -o s3://` while a `credential_process` hangs. They end `verify` at once.

**Cause.** The guard of `S3Draft` waits for the mutex that `Claim` holds, and the claim's first request waits for keys.

**Idea, not tried.** Make one request, such as a listing, before the guard is set up. That would not help if the issuer fell silent later.

**Test.** `test_a_signal_ends_a_shuffle_whose_issuer_is_silent` is expected to fail.
