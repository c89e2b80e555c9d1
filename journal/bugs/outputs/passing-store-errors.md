# Stores' passing errors were taken for final

Severity: failure. Fixed in 0.6.0.

**Found by** reading public bug reports and the stores' lists of errors.

**How it showed.** A shuffle failed after a minute of `SlowDown` within a 200, at R2's first `ClientDisconnect`, and at Amazon's `TokenRefreshRequired`.
Python failed at R2's 401 while keys were being changed.

**Cause.** The program had four lists of codes and Python two, each grown by one report at a time. The check of a completed upload asked none of them.

**Fix.** One table in each language, which a test keeps equal.

| source | what it gave |
|---|---|
| The `Error` shape in botocore's description of S3 | `TokenRefreshRequired`, beside the codes that we had |
| botocore's standard retries | `BandwidthLimitExceeded`, `PriorRequestNotComplete` |
| developers.cloudflare.com/r2/api/error-codes | `ClientDisconnect`, `ExpiredRequest`, `ServiceUnavailable`, the 401 |
| The retries of MinIO's client, as other projects quote them | `SlowDownRead`, `SlowDownWrite`, the status 499 |
| Other projects' code only | MinIO's `ServerBusy`, Wasabi's `RequestRateLimitExceeded` |

Google's list could not be read in full. None of these stores but MinIO was run.

Python also let botocore judge temporary keys by the machine's clock. When botocore calls fresh keys expired, the reader now takes the time from an unsigned request, as the program does.
That sets a private attribute, since botocore has no setting for it.

**Test.** `tests/s3/test_s3_passing_refusals.py`, `test_s3_python_keys.py` and `test_s3_clocks.py`.
