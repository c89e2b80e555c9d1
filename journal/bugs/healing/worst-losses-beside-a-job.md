# Losses beside a job can take a block at twice the capacity

Severity: loss. Open.

**Found by** a reviewer of changed tests (a model), in the simulator.

**How it shows.** An expected failure demanded that no loss beside a job could take a block, in 40 seeds. It became a passing test of two seeds that counts only the blocks really lost.
In its earlier form, seeds 5 and 22 still had a moment when the loss of the right machine would have taken a block. If the fullest machine goes each time, blocks are lost:
in 1 of 10 runs with a loss every 7 s, in 2 of 8 with one every 5 s, and in 6 of 8 with one every 3 s.

**Cause.** Not traced. The manual asks for three times the capacity.

**Test.** `OpenBug.LossesOfTheWorstMachineBesideAJobTakeNoBlockAtTwiceTheCapacity` is expected to fail. It takes the shortest gap, so that its search for a seed is short.
