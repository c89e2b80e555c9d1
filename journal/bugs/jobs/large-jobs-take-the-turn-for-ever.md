# Two large jobs took the turn from each other for ever

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** With no fault, on slow links, each of two jobs logged `job_makes_way` 10 s after it got its turn, and dropped its work. In 150 s they made way 9 and 11 times.

**Cause.** Only the closing of a wave counted as progress, and any run that was not yet made counted as missing input. Runs wait for their sender's pace, so on slow links some always are.

**Fix.** Pieces that arrive count as progress. A job makes way only while a block is out of reach, a file fails, or a task has been reading in-place files for over 10 s.

**Test.** `Turns.TwoJobsOnSlowLinksNeverTakeTheTurnFromEachOther`.

**Cost.** A job that stands still for another reason, such as hanging disks, keeps its turn. The next would meet the same workers.
