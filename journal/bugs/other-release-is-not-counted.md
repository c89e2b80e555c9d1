# A node of another release is not counted among the versions (open for workers)

**Found by** an independent tester (a model).

**How it shows.** A node that was not upgraded is missing from `eshuf_processes`, so `EshufVersionsDiffer` cannot fire for it. `health` fails, and
`EshufWorkersSilent` fires, but both call its worker only silent.

**Cause.** Only processes that answer are counted, and another protocol is refused.

**Fixed for coordinators.** One whose greeting has another protocol counts under the version `another`.

**Not fixed for workers.** Such a worker reads the coordinator's greeting and hangs up without a word, as a port scanner would. Calling
silent workers at their last addresses was written and dropped: after an upgrade the coordinators have restarted, and know none. A cure must store each worker's address or version.

**Test.** `test_a_process_of_another_release_is_counted`, whose case of a worker is expected to fail.
