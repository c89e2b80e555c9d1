# A restore timed out if thousands of the backup's jobs had been removed since

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model), in [the fix that removes them again](restore-revives-epoch.md).

**How it showed.** With 7,800 of 8,000 jobs removed, `restore` failed three times with "no answer in 30.0 s" on three busy cores.
Every change got a 503 meanwhile.

**Cause.** The last request removed all of them, one after another, with four calls to etcd each.

**Fix.** A request removes about 500, 32 at once, and answers `again` if there may be more. The command repeats it. Only removals
count towards the 500, since the workers also report removed datasets, which stay, and would fill every round.

**Test.** `test_a_restore_removes_many_jobs_in_several_steps`.

**Cost.** Each round asks all workers again.
