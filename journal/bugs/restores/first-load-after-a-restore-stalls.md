# The first load after a restore into used metadata lost 5 s

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** It got no answer, and succeeded when it was repeated.

**Cause.** The restore closed an issuer of ids that the coordinator still held. Its watermark was unchanged, so each refusal was taken for the caller's own conflict, and the issuer was used again.

**Fix.** An issuer that has been closed is dropped.

**Test.** `test_the_first_load_after_a_restore_into_used_metadata_is_answered`.
