# Losses in a row took blocks that the links could have saved

Severity: loss. Fixed in 0.6.0.

**Found by** the simulator, and on real processes by an independent tester (a model).

**How it showed.** A loss every 7 s beside a job destroyed blocks at three times the capacity that the copies need. Without a job, a loss of the oldest machine every 5 s did so at twice.

**Cause.** The links idled at each loss while the healer planned anew. Third copies were made in any order, so two machines could be left as the only holders of many blocks.
Receivers were wrongly taken for slow, and jobs kept their open pulls.

**Fix.** Copying goes on from [a standing queue](../../a-standing-queue.md), and [jobs yield](../../shared-links.md) on the links that it uses. Those pages have the numbers, the wrong guesses and the cost.

**Test.** `Churn.LossesOfTheOldestOrTheWorstMachineTakeNoBlock`, `Churn.LossesBesideAJobTakeNoBlockAtTwiceTheCapacity` and `Churn.NoticesBesideAJobLoseNothingWhileTheyTakeThreeFifthsOfTheLinks`.

Later, last copies got more streams than the others, and a rival no longer relieves the healer at once when half of the machines have lately been lost. [The same page](../../a-standing-queue.md#a-second-attempt-at-twice-the-capacity) has both.

**What remains.** At exactly twice the capacity, a few runs still lose blocks at the third loss if the fullest machine goes each time. `OpenBug.LossesOfTheWorstMachineTakeNoBlockAtTwiceTheCapacity` is expected to fail.
