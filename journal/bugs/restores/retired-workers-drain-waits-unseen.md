# After a restore, a retired worker's drain waited unseen

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model), in two of two random walks.

**How it showed.** A worker was retired before the backup, and another got an empty disk after it. After the restore, every worker's `/readyz` failed for ever with "a drain has not ended". `health` passed, and neither `workers` nor `orphans` listed anything.

**Cause.** A restore clears retired workers only if it hears all others, since any one may be alone in knowing of an `undrain`. The drain then waits for its worker or for `orphans --remove`. `health` left all drains out, since others end by themselves, and it does not count a drained worker as silent.

**Fix.** `health` fails for such a drain, and names the worker and the way out.

**Not taken.** To count a replaced disk as heard would end the wait without an operator. But if it alone knew of an `undrain`, the retired worker may hold the last copy of newer data, and would be called dispensable.

**Cost.** Such a restore needs `orphans --remove`, also if the unheard worker comes back later.

**Test.** `test_health_names_a_retired_worker_that_a_restore_has_put_in_doubt`.
