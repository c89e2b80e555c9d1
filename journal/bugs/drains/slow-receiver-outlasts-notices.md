# One slow receiver made notices run out

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** One worker received only 8 Mbit/s, and four others got notice. The last copies that were on their way to it had
not arrived after 20 s, and the dataset was destroyed, though idle machines stayed.

**Cause.** Only the copies that a commit waited for were ever given up for another receiver. And a new notice waited for the
copies of the old plan, however long they took.

**Fix.** A copy of a block, or of a leaving segment, is given up once it has taken a second, and four times as long as others from
its source in the same plan. Its receiver is the last choice for 20 s. The last worker that could take a copy still gets all the
time that it needs. A new drain waits 3 s for the copies of an outdated plan.

**Tests.** `Notice.NoLastCopyWaitsForASlowReceiver`.

**Cost.** A copy that is given up is sent again from its start.

**What else was tried or weighed.** The commit's rule allows a second for each MiB, which is most of a notice. An average over the
healer's life would give up every copy when all links become slow together.

With other dice the test still lost blocks. I guessed that all first copies had gone to the slow worker, but a fixed limit for
them changed nothing. The rescue had been interrupted by a change of the workers, and was saving its document before it went on.
An interrupted rescue now lists nothing, unless the document itself is leaving. Two of 45 seeds then still failed, until a new drain
also waited only 3 s for a document to be saved. No test shows by itself that it waits only so long for copies.
