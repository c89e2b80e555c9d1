# An export that hung held up jobs and other exports

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** An export's writes hung, and another team's job of 200 MB stayed at 0%, without a word, for the two minutes after which the write is given up.
A store that throttled an export did the same, and is endured for 15 minutes. Two such exports also held up a third to a sound folder.

**Cause.** The export kept a few MB at the bottom of the worker's pool, and an order task in waves needs exactly that place.
[An export that stood still](../jobs/hung-folder-stops-neighbours.md) gave up its turn, but not its memory or its thread, and only four more threads may be held.

**Fix.** A shard gives way once it has stood still for 5 s, and for half of its time so far, while the pool's line has not moved or another shard waits for a thread. The monitor that ends a load's
reads now also ends the wait for a write, for a part of an upload, and the parts under way. The worker stays away for as long as its patience was, and begins the shard again with twice that.
The coordinator sees no failure, so an export ends no sooner than it did.

**What was considered.** Memory from the top of the pool, which large jobs leave alone, does not suffice: a small worker's top holds one export at most, and the threads would still run out.
Giving way whenever anybody waits for memory would restart slow shards beside every job, since a job always has one more task ready than fits.

**Cost.** The other work waits for about 7 s, and longer after each time that the same shard has given way. A shard on storage that takes over 5 s for one write may be written a few times if
it holds others up. A write that is left behind closes its folder on that worker until it returns.

**Tests.** `tests/faults/test_hanging_exports.py` and `test_a_throttled_export_delays_no_job`.
