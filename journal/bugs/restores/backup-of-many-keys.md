# Every backup failed from about 300,000 keys on

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** The command gave up after 15 s without a byte, four times over.

**Cause.** The coordinator answers once it has listed everything, and etcd walks the rest of the range for each page of
2,000.

**Fix.** The command waits five minutes. Pages of small entries grow to 16,000, the janitor keeps etcd's history while a
long backup is taken, and the answer is put together off the event loop.

**Test.** `test_a_backup_may_take_longer_than_other_requests` in `tests/faults/test_restore.py`.

**Cost.** A coordinator that is paused in the middle of a backup holds that command up for five minutes.
