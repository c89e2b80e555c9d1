# A takeover at the commit repeated most of a job

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A coordinator died after the last segment was made, and a worker had joined since the job began. The next coordinator sent 150 MB again for a job of 280 MB.

**Cause.** Only the workers know how a job in waves was dealt, and they were told to forget it before the commit was stored. The next driver dealt anew, and the segments did not fit.

**Fix.** Workers keep a job in waves until its commit has ended. The driver is still freed before, so it holds neither the turn nor its memory meanwhile.

**Test.** `Turns.ATakeoverAtTheCommitRepeatsNoWork`.

**Cost.** Workers hold such a job's last runs for as long as the commit takes.

**Left.** Workers drop a job after 20 s without a driver, so a later takeover still deals anew. The deal belongs in the job's record.
