# A lease that had just been taken looked free

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model), in a change that had not landed yet.

**How it showed.** Of several `shuffle --cluster` that began together, the holder died with "has lost its lease". The output stayed right.

**Cause.** The holder and the sign were read one after the other. The answer could then have no holder and the new holder's sign, with which the next request took the lease.

**Fix.** The holder is read again after the sign. That costs a read only when the lease is another's.

**Test.** `test_a_lease_that_has_just_been_taken_never_looks_free`.
