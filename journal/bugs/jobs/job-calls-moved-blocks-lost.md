# A job gave up blocks whose holders were only rebooting

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model), and by a review (by a model).

**How it showed.** While a job ran, a drain moved some of its blocks to other machines. Those rebooted, and the job failed with "every copy is lost", although the dataset was whole.
And if the coordinator restarted while holders rebooted during their drain, a job waited only 90 s for them, and not ten minutes.

**Causes.** A job knew the holders from its start, and its search found only new ones that answered. And only a coordinator's memory said that a drained worker had been heard during its drain.

**Fix.** A job that misses a block reads the dataset's present document, and also waits for the silent holders that it lists. While that document is out of reach, no block counts as lost. A new coordinator
expects every worker back that was drained before it began, for ten minutes.

**Cost.** In a coordinator's first ten minutes, a job whose holders were given up earlier waits for the rest of those before it fails.

**Tests.** `sim/moved_blocks_test.cc`, and `tests/faults/test_rebooting_holders.py` on real processes.
