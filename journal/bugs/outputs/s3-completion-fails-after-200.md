# A failure after the status 200 of CompleteMultipartUpload ended a shuffle

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** An error code that eshuf did not know, or an empty body, failed the run. botocore retries both.

**Cause.** The body was judged by its code and the status 200.

**Fix.** Anything but a result is retried, except a failed precondition and an upload that is gone.

**Test.** `test_completing_an_upload_is_repeated_after_any_failure`.

**Cost.** A lasting error is told only after the retries.
