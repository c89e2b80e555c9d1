# A failed upload left a part in S3

Severity: minor. Fixed in 0.6.0.

**How it showed.** On an overloaded machine, `test_output_never_overwrites_and_a_failed_run_leaves_nothing` failed in 2 of 60 runs: the bucket listed an unfinished upload.

**Cause.** When one part failed, the writer cut off the others within 0.2 s and aborted the upload. MinIO keeps a part that it is still storing at the abort.
A trace of 96 failed shuffles showed ten such parts. Each had been stored after the abort was answered, and no abort had timed out.

**Fix.** The writer waits for a part, unless a request for it has failed or it has taken 10 s. An interrupt already waited.

**Test.** `test_the_abort_of_a_failed_upload_waits_for_its_parts`.

**Cost.** A failure can be reported up to 10 s later. A part that takes longer can still stay, so the bucket still needs its lifecycle rule.
