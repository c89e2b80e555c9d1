# A request whose answer was lost acted twice

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `dataset rm web` was applied, but its answer was lost. Someone added a new `web`. The command repeated
its request, removed that one too, and exited 0. A repeated `share` likewise brought back a share that had been ended.

**Cause.** A later attempt made earlier ones void, but could not tell that one had been applied already.

**Fix.** The transaction that applies the request also writes its answer into the record of its attempts. A later attempt
finds it there, repeats the waits that follow the change, and returns it. This covers `dataset rm`, `share`, `unshare`,
`team set`, `team rm`, `drain` and `undrain`. A job is removed by its id, which is never used again.

**Test.** The two tests named `test_a_repeated_..._acts_once` in `tests/faults/test_late_requests.py`.

**Cost.** One more key in each such transaction. It counts among the 10,000 requests that are remembered for a team.

Requests that create something are in [a later entry](repeated-creation-acts-twice.md).
