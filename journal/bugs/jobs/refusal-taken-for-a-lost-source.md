# An expired credential failed a job for good

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A disk was lost while the store answered ExpiredToken for 25 s. The job failed in 0.3 s, and `get`
said that records were lost.

**Cause.** Workers answered a repair as they answer a load, where every cause for which another reader might succeed is
"not found". The coordinator took that as final. Most answers of 400 counted as bad input.

**Fix.** After such a failure the worker probes the files. Only one that is missing, changed or outside the roots is
final. Anything else makes jobs and readers wait, and a job's status names the file and the cause.

**Test.** `test_a_job_waits_while_the_store_refuses` and `test_a_deleted_object_fails_a_job`.

**Cost.** A job waits until it is cancelled if the workers have lost their rights for good.

**Second fix.** Another tester found that one worker without keys then outweighed all who had proved an object gone, so
the job waited for ever. Once all have been asked, the proof of half of them is now final. See
`test_a_worker_without_keys_does_not_hide_that_an_object_is_gone`.

**Still open.** A reader that gives up meanwhile names only the lost holder. Having the coordinator answer it with the
cause was not enough, since readers drop a coordinator's passing errors. See
`test_a_reader_names_the_object_that_is_refused`, which is expected to fail.
