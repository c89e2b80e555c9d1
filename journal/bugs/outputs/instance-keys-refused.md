# An instance's keys failed without their cause

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Keys that an instance serves past their expiry, as it does while Amazon issues none, were refused unseen. With a hop limit of 1, a container got a bare time-out.

**Cause.** All issuers' expiries were trusted alike, and the request for a session token failed like any other.

**Fix.** An instance's overdue keys count for five more minutes, and the store decides. A token that is not given is reported with the hop limit, or with the protocol's version.
botocore would go on with version 1, which has no tokens. eshuf still does not: that version is the one that forged requests can reach, and one setting of the instance mends the hop limit.

**Test.** `test_an_instances_overdue_keys_are_tried`, `test_a_hop_limit_is_named_as_the_cause_of_missing_keys`.
