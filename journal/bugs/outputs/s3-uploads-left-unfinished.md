# An export left unfinished uploads in S3

Severity: minor. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After an export had succeeded, the bucket listed two unfinished multipart uploads, for which S3 charges.
The tester's script was lost. Two shards behind a proxy that loses answers and throttles give the same picture, for
`shuffle` too.

**Cause.** A repeated `CreateMultipartUpload` leaves an upload whose id nobody knows. Whoever completed the object listed
and aborted such uploads, but tried each request only once. Nobody looked for an upload that began later, in a second
attempt whose worker was then killed.

**Fix.** Those requests are repeated, for 30 s after a success and for 5 s after a failure. An export looks once more
as it finishes, and so does a repeated one.

**Test.** `test_an_upload_whose_first_answer_was_lost_is_aborted_through_faults` and
`test_an_export_aborts_uploads_that_began_after_their_shard_was_written` in `tests/s3/`.

**Cost.** One more request for each shard of over 4 MiB. A killed process whose work is never repeated still leaves its
uploads.
