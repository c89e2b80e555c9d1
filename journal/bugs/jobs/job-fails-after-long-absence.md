# A job failed after 90 s without any holder of a block

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** All three holders of a block were paused for over 90 s. The job failed, although its input was
intact. The same happened after 120 s without a holder of a dataset's document or keys.

**Cause.** A waiting job held its turn and its disk space, so it gave up after a fixed time.

**Fix.** While a silent holder still counts, the job [stands aside](../../../docs/internals/scheduling.md#waiting-for-input)
and names the workers. It fails only once they have been drained or replaced.

**Test.** `JobsEnd.ALongOutageIsNotTakenForALoss`, `JobsEnd.JobsWaitForTheHoldersOfAnIndex`,
`JobsEnd.AJobFailsOnceTheHoldersThatItAwaitsAreDrained` and
`test_a_job_stands_aside_until_a_holder_of_its_input_is_back`.

**Cost.** If the holders are gone for good, the job waits until someone drains them or cancels it. A job that has worked
for under 85 s loses its work sooner than it used to fail. A job's record has a new field.
