# Parts that waited for their seal swamped etcd

Severity: failure. Fixed in 0.6.0.

Under a quota of bytes, each renewal of a load wrote its bytes and listed all datasets and loads: eleven calls to etcd, every 6 s with 200 parts. A slow cluster kept more parts waiting,
and so grew slower, until loads gave up with "etcd: no answer". On one busy core, 13 of 200 parts did.

A renewal now checks the quota only if the load's bytes or the quota have changed, and ends the later loads whose room it takes. Without that second part, idle loads kept 160 MB under a quota of 50. 200 parts then made 13,800 reads in place of 19,800, and on the same core one part gave up.
A first try let equal reads that waited in etcd's line share one answer. That saved 7%, since the line serves the oldest request first, and only new requests wait in it.

Each check still lists the datasets of all teams. Tests: `test_the_quota_of_bytes_holds_for_parts_that_arrive_together` and `test_a_lower_quota_ends_a_load_that_sends_nothing_more`.
