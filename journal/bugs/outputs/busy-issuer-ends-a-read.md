# A busy issuer of keys ended a read

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** With a container's agent or an instance that answered 429 for 6 s, the program stopped within a second, and the package raised an error or read unsigned.

**Cause.** The program counted those answers as a store that has never answered. botocore gives a container three tries, and takes a busy instance for one without a role.

**Fix.** An issuer's passing refusal is waited out like a store's. The package looks at the statuses that botocore's fetchers get, through their private `_session`, since nothing public tells them.
Counting every 5xx of an instance was the first idea. But botocore asks that address on every machine, where a proxy may answer 503, and public buckets would then have waited in vain. So a 5xx counts only once the instance has given a token.

**Test.** `test_a_read_outlasts_a_busy_issuer`, `test_a_proxys_error_in_place_of_an_instance_leaves_requests_unsigned`.
