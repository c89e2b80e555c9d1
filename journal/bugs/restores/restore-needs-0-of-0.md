# A restore was refused because "only 0 of 0" machines answered

Severity: minor. Fixed in 0.4.0.

**Found by** the simulator, once. The seed was not kept.

**Cause.** The rule allows these numbers in one case only: the request has no count of machines, and no worker answers. A backup of 0.2.0 has no
count, and the simulator sends none. Such a restore needs one worker, so the refusal was right and only its number was wrong.

Until `4abc5a0c`, the simulator's interrupted restore could switch every worker off, and that commit's message tells of a seed that did.
This is very likely the same event, and it explains why 6,000 later seeds did not show it again.

**Fix.** The message says "only 0 of 1".

**Test.** `Witnesses.ABackupThatCountsNoMachinesNeedsOne`.
