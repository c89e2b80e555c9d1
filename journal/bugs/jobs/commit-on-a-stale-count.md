# A job committed on an old count of copies, or failed while it waited

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model), in three forms.

**How it showed.** Two of three workers died as a job reached its commit, before they were missed.

- If they came back with empty disks, the job committed at once, with the epoch and its dataset on one machine.
- If they stayed away for two minutes, the job failed with "only 1 of 3 machines could store".
- A job that had rightly waited two minutes for machines failed at the next short outage of etcd.

**Cause.** The job counted its datasets' copies once, and then tried to save its document for up to 120 s. It counted
again only if the machines were too few for its segments, and made no further copies even then. The wait for machines,
which has no limit, also used up those 120 s.

**Fix.** If the workers have changed, the job counts again before and after it saves the document. It also waits for the
machines that the document needs. If the epoch then lacks copies, the driver stops, and the next one keeps its segments
and copies them. The 120 s begin when the wait for machines ends.

**Test.** `Losses.AJobCountsAgainIfMachinesAreEmptiedAtItsCommit`, `AJobWaitsForMachinesThatGoSilentAtItsCommit` and
`AJobWaitsForAMachineThatItsCopiesNeed`.

**Cost.** The runs are gone by then, so a segment that was lost with such a machine is made from the datasets again.
