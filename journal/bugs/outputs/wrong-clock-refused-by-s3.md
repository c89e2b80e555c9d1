# One wrong clock failed exports to S3, and refused caches of S3

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With one metadata host an hour behind, `export` failed with `RequestTimeTooSkewed` whenever that
coordinator got the request. With one such worker, `dataset add --cache` was refused.

**Cause.** Requests were signed by the machine's clock, and the refusal was final. An earlier fix
([one-worker-stops-every-export.md](one-worker-stops-every-export.md)) only led a worker's shards round it.

**Fix.** After that refusal, a request is signed by the answer's `Date` and sent again, up to three times. The refusal of a HEAD
has no code, so any 400 or 403 without one counts if its `Date` is over a minute off. The process keeps the difference only
once the store has accepted it, since a gateway's wrong `Date` would otherwise spoil all later requests. The cluster's clock
would not have served a client or `shuffle`.

The same mistake was in three more places:

- A clock that was ahead took fresh keys of a `credential_process` for expired, so the store was never asked. An unsigned HEAD now
  fetches its `Date` before that verdict.
- A clock that was set back put off the next run of that program by as much.
- `open_folder` in Python failed too. That botocore corrects its clock was a wrong guess: it uses `Date` only for a header about retries.
  The package now replaces the time in the context of botocore's own signer, and passes over that of `awscrt`.

Nothing in S3 is deleted by its age, and the store's time serves only to sign and to judge keys.

**Tests.** `tests/s3/test_s3_clocks.py` against MinIO, and `KeyCacheTest.RenewsAfterTheClockWasSetBack`. Amazon's answers
were taken from public reports, such as aws-sdk-cpp's on `HeadObject`. The signer of `awscrt` was tested only by a stand-in.

**Cost.** A refused request after each change of the clock, and a HEAD before keys are called expired.

**Not covered.** A TLS certificate is still judged by the machine's clock, as it must be. In Python, botocore judges temporary
keys by that clock.
An independent tester (a model) confirmed that, and `test_python_takes_no_keys_for_expired_by_a_clock_that_is_ahead` is expected to fail. No fix was tried, since it would replace more of botocore's inner parts.
