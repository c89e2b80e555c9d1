# Some passing refusals of a store were final, and one turned a safeguard off

Severity: failure. Fixed in 0.5.0.

**Found by** independent testers (models), in part from reading.

**How it showed.** Keys that were rotated one value at a time failed a shuffle at once. So did throttling with the
status 400, and in Python one damaged TLS record. A completion that met another writer was repeated in vain. After most
answers of 400, a write was repeated without `If-None-Match`.

**Cause.** Refusals were judged mostly by their status, and any 400 was taken to mean that the store has no conditional
writes.

**Fix.** Keys that have just replaced accepted ones get 30 s to become whole, and changed settings count only once two
readings agree. Throttling is told by its code. An upload that met another writer counts as gone, and an export writes
it again. The condition is left out only if the key is free, and the store says NotImplemented or refuses again after
showing that.

**Test.** `tests/s3/test_s3_passing_refusals.py`.

**Cost.** New keys that are wrong fail a running command 30 s later. A store without conditional writes gets one more
HEAD for each file.

**What was considered.** Falling back on the old keys would act as somebody whom the user has just stopped being.
