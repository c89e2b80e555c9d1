# A test of two lost machines could wait for ever

Severity: minor. Fixed in 0.5.0.

**Found by** a reviewer (a model), in one of two runs on a busy machine.

**How it showed.** `test_two_machines_lost_at_once` waited ten minutes for three commits, and failed.

**Cause.** Two of four machines are silent, so every load rightly waits. A team of the checker submits nothing while it loads. The history showed that all three
had begun a load within seven seconds of the loss, so no job was left to commit.

**Fix.** The test itself gives each team a job on a dataset from before the loss. All three must commit within the one earlier time limit, and are read and compared. Before, jobs that
had begun before the loss counted too.

**Left.** Without the drain, the test still takes minutes, since the waiting loads must end first.
