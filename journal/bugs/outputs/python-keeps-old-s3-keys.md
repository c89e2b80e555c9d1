# A trainer died when its S3 keys were renewed

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A read from S3 failed with `ExpiredToken`, although the credentials file had new keys.

**Cause.** Each process made one botocore client, which reads that file once.

**Fix.** After a refusal, the read is tried once more with a new client.

**Test.** `test_an_epoch_is_read_from_s3_through_faults`.

**Cost.** A lasting refusal takes two requests.

**Second fix,** after an independent tester (a model) changed the keys one value at a time, as the manual allows. Once a folder has been read, keys that do
not fit are read and tried again for a minute. So revoked keys are reported that much later. The test is `test_a_reader_outlasts_keys_that_change_one_value_at_a_time`.
