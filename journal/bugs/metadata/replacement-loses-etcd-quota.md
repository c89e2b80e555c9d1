# A replaced metadata host lost its etcd quota

Severity: failure. Fixed in 0.3.0.

**Found by** a developer (a model), who followed an unconfirmed lead.

**How it showed.** An operator had raised the size in each member's `quota` file. A member with an empty folder then started with etcd's
default of 2 GiB. With more metadata than that, its alarm would have the whole cluster refuse writes. We reproduced the lost setting,
and did not fill etcd that far.

**Cause.** The size was kept only in the member's own folder.

**Fix.** An empty member without that file reads the size from the metrics of the member that it joins, and writes it down if it is
above the default. Where no quorum is left to ask, the manual says to write the file again.

**Test.** `test_an_emptied_etcd_member_gets_the_quota_of_the_others` in `tests/operating/test_health.py`.

**Cost.** One more request when an empty member joins.
