# A restore that repeated its last request brought back removed jobs

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A restore began while most machines were booting, so its last request was repeated. Removed epochs were then listed and
served. Jobs that had been running stayed on the board without a record, and held up large jobs and drains for good.

**Cause.** The fix for [revived epochs](restore-revives-epoch.md) made the last request delete entries, while a repeated request still
stored every entry that was missing. It put back half of each removed job, which the next try no longer took for live.

**Fix.** Once a restore has its last entries, it takes no more. That write also voids the steps that are still on their way. The tester
proposed an empty last request, which would have left those, and a second run of the command, able to do the same.

**Test.** `test_repeated_steps_of_a_restore_bring_back_no_removed_job` in `tests/operating/test_revoking.py`.

**Cost.** One more read for each step of a restore.
