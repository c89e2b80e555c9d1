# A coordinator that had missed a forced start accepted a revoked token

Severity: leak. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** After `resume-anyway` on rolled-back disks, the absent host's coordinator served while those that had been told were paused.

**Cause.** Only a call told of a forced start, and a host that is away cannot be called.

**Fix.** The forced member also has the start in its name, which every coordinator reads before it accepts a token. See [Metadata that goes back in time](../../going-back-in-time.md).

**Test.** `test_a_coordinator_that_missed_a_forced_start_accepts_no_revoked_token`.
