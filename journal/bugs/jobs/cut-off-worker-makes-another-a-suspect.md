# A worker that was cut off from some others made one of them a suspect

Severity: minor. Fixed in 0.6.0.

**Found by** the simulator, in 1 of 19 seeds, once another change had shifted its timing.

**How it showed.** One worker could not reach half of the others. A sound one then got no new work for a while, and the faulty one was back in the next job, which took 5.4 s in place of 3.2.

**Cause.** Pullers are excused, and a source is scored, only once enough of them have voted for it. Here the source's own task was found slow first. Its runs moved, and the vote never came.

**Fix.** A slow worker that both waits for others and is waited for counts as voted for.

**What failed.** I first excused only the pullers that had said that they waited for it. The one that was blamed had not yet said so.

**Test.** `Lateness.AWorkerThatCannotSendToHalfOfTheOthersIsTheOnlySuspect`.
