# Nodes with notice took a piped load's newest blocks away

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Four of five workers had notice under a load from a pipe. They logged `node_drained` after 3 s, and in five of nine runs the load failed with "lost every copy". No confirmed data was lost.

**Cause.** If too few machines stay for all copies, writers wait for the leaving ones, so a notice waited for no writer. But a load goes on sending to those until it has renewed its grant.

**Fix.** Such a notice waits the usual 35 s for loads, though still not for jobs. One machine that leaves alone does not wait, since a load then gives each block to another machine too.

**Test.** `LoadCopies.APipeOutlastsNoticeToMostMachines`. Without the fix, one of its 12 seeds fails.

**Cost.** Under a load, several machines that leave a small cluster take 35 s and not 3.
