# A store that was away for less than a minute ended a load

Severity: failure. Fixed in 0.4.0.

**Found by** an independent tester (a model), who checked the promise that `dataset add` outlasts a fault of a minute.

**Cause.** A request had twelve attempts, and their pauses add up to between 21 and 43 s. A refused connection takes no time.

**Fix.** Unless `AWS_MAX_ATTEMPTS` is set, the last attempt must also begin more than a minute after the first failure. Raising the number to 21 would
have covered the minute too. But it could take 133 s, so an export would have given up before it turned from a worker without a way to the store to another.

**Test.** `test_a_load_outlasts_a_store_that_is_away_for_a_minute` in `tests/s3/`.
