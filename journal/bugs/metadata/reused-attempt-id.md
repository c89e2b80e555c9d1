# A reused id of an attempt destroyed another epoch

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** An HTTP client kept one ID in `Eshuf-Attempt`, and counted up for each request. Its removal of an old epoch got 200, left that epoch, and destroyed the one that
it had just submitted. A revocation got 200 and did nothing.

**Cause.** A stored answer was found by the team and ID alone. The removal took the submission's answer for its own, and told the workers that the job in it was finished.

**Fix.** Each stored answer has a hash of its request's method, path, query and body, and another request gets 409. The query's `wait` is left out.

Putting the hash into the record's key would have been shorter, and would have carried both requests out. But during a rolling upgrade two coordinators would then have used different
keys for one request, and applied it twice. A job's answer is written deep in the catalog, which sees only the caller's conditions, so the hash travels as one of those.

**Test.** `test_an_id_that_is_used_for_another_request_is_refused`.

**Cost.** One more comparison in each change's transaction. An answer that 0.5.0 stored has no hash, and is believed.
