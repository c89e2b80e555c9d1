# An interrupted write to S3 left unmarked shards

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** After SIGTERM, 49 of 100 shards lay in a folder without a mark. It was accepted as an input, and
refused as an output.

**Cause.** The other threads went on uploading while the signal's handler removed the shards and then the mark.

**Fix.** The handler first ends all writes and waits for those under way. If one has no answer in 5 s, the draft stays
whole with its mark.

**Test.** `test_an_upload_that_outlives_an_interrupt_leaves_nothing_misleading`.

**Cost.** An interrupt can take 5 s longer.
