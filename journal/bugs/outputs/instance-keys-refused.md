# An instance's keys failed without their cause

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Keys that an instance serves past their expiry, as it does while Amazon issues none, were refused unseen. With a hop limit of 1, a container got a bare time-out.

**Cause.** All issuers' expiries were trusted alike, and the request for a session token failed like any other.

**Fix.** An instance's overdue keys count for five more minutes, and the store decides. Without a token eshuf goes on by version 1 of the protocol, as botocore does, unless `AWS_EC2_METADATA_V1_DISABLED` forbids it.
If that fails too, the error names the hop limit. A silent instance costs each renewal 10 s, since a shorter wait would take a slow one for silent.

**Test.** `test_an_instances_overdue_keys_are_tried`, `test_an_instance_that_gives_no_token_is_asked_without_one`, `test_a_hop_limit_is_named_as_the_cause_of_missing_keys`.
