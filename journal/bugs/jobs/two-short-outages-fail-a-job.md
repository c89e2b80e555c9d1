# Two short outages failed a job

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Two outages of seconds, 80 s apart, or of 50 s on different machines, failed a job with "add the
dataset again". Nothing was lost.

**Cause.** The job had one clock for all blocks, and reset it only when all runs had been made.

**Fix.** Each block has its own clock, which is reset once a holder answers, and which stands still while the
coordinator does. If a block's holders do stay away for 90 s, the error says to submit the job again when they are back.

**Test.** `JobsEnd.EachBlockHasItsOwnClock`, `TwoShortOutagesDoNotAddUp` and `ALongOutageIsNotTakenForALoss`.

**Cost.** Eight bytes of a coordinator's memory for each block.
