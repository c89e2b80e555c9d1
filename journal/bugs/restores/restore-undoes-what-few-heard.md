# A restore undid withdrawals, removals and drains that few machines had heard of

Severity: leak. Fixed in 0.5.0.

**Found by** developers (models) during earlier fixes, and listed again by an audit (by a model). A tester (a model) found the cancelled job.

**How it showed.** Tokens, shares, epochs and drained workers were back after a restore. So was a job that was cancelled before the backup and
removed after it.

**Cause.** Removals and drains did not wait for witnesses. A restore knew only the machines of its backup, which may have been outnumbered or
drained since. Expired epochs were told to the workers up to 5 s late. By reading I also found that two emptied disks of five let two
unaware machines outvote the last one that knew.

**Fix.** All that ends goes through `RequireWitnesses`. Every worker and coordinator keeps the list of today's machines, a change of which
half of the former list must record, and a restore needs most machines of each list that it hears of. Emptied machines no longer lower the
majority. Expiry and `--keep-last` tell the workers first. The removal of an aborted job leaves a mark.

A drain, a cancellation or a removal may be the way out of the loss of most machines. If too few answer, the coordinators record it on
their disks instead. A restore whose coordinators have lost their folders therefore waits for all machines, or for `--machines`.

**Tests.** `tests/faults/test_restore_witnesses.py`. That expiry tells the workers first has no test of its own.

**Cost.** A restore may wait for more machines.
A job's removal takes three more reads of etcd.

**What failed.** With a 503 in place of the coordinators' record, `dataset rm` never ended in the simulator once four machines of seven were lost.
Asking for most of every list refused a restore of one machine in two that the backup's note made safe, so lists carry those notes. Asking
at every step stopped an interrupted restore in the simulator, so only the last step does. Waiting for all machines broke the documented restore of
backups of 0.3.0 and earlier, which keep the old rule.

**A second tester (a model) broke this fix.** An epoch that expired during a restore replaced the lists that the restore was waiting on, so no list is now
written until it ends. A removal that no worker had heard was lost with the coordinators' folders, so a dataset's removal now needs one worker. The same for jobs was
taken back, since the simulator removes queued jobs while no worker runs: it must first tell those from committed ones. The coordinators' record was
[removed later](coordinators-confirmed-endings-alone.md).
