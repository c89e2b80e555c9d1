# `health` never noticed a deleted object in a distant store

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With 256 objects and 100 ms of latency, twelve calls in a row passed.

**Cause.** A look was cancelled after 3 s, with the refusal that it had found, and the next began at the same file.

**Fix.** Checks go on after the call has returned, and each answer is kept as it arrives. Files that were refused are
asked for again, beside the next ones. A busy store undoes no proof, and is reported as such.

**Test.** `test_health_finds_a_deleted_object_in_a_distant_store`.

**Cost.** With a slow store, a loss shows only in a later call.
