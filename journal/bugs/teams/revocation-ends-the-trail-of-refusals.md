# One revocation ended a coordinator's trail of refusals

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A token was revoked within 5 s of a refusal. That coordinator recorded no refusal of any team until its restart.

**Cause.** An event carries its actor's fence, so that no change outlives its token. The batch of refusals then failed, and was repeated for ever.

**Fix.** A refusal has happened whatever becomes of the token, so its event has no fence.

**Test.** `test_refusals_are_still_recorded_after_a_refused_token_is_revoked`.
