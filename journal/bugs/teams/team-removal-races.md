# A request that raced with `team rm` left its data to the next team of that name

Severity: leak. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A team submitted a job, or began a load, just after `team rm` had found it empty. A later team of the same
name listed and read it. A share or a token made during the removal could be left in the same way.

**Cause.** The removal checked, revoked and deleted in separate steps, on no condition. And a coordinator trusts a token for
300 ms after it has read it.

**Fix.** Every write of a request is on condition that its token's record is unchanged. The removal revokes the tokens and
then checks again that the team is empty, so nothing can be added after that check. A new share or token rewrites the team's
record, and the removal starts again if that has changed. A mark on the team would also do, but a removal that died half-way
would leave the team unable to work.

**Test.** `Access.NothingThatRacesWithATeamsRemovalPassesToItsHeir`, which tries each kind of request at 200 moments.

**Cost.** A removal that loses the race is refused, and may have revoked the team's tokens already. Its message says so.
