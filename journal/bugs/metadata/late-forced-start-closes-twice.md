# A second host's forced start closed the teams again

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Once, in a recorded run: `resume-anyway` was made on two hosts, and the third came back soon after. The teams were closed again 6 s after their confirmation.

**Cause.** By reading, since it was not seen again: a member announced its forced start on the strength of a look that was seconds old, and by then the others had a quorum.

**Fix.** A coordinator that can read the metadata refuses the announcement. The member looks again, and rejoins.

**Test.** `Rollback.AForcedStartIsRefusedBesideAQuorum`.

**Cost.** A forced start takes half a second longer.
