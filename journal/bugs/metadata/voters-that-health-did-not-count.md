# `health` said "3 of 3 voting" of five voters

Severity: wrong answer. Fixed in 0.6.0.

Up to 0.5.0, two hosts that were started with a list of five joined a cluster of three, and were promoted. `health` asked only the hosts in its own
list, so it passed after those two had been given back, and one more restart cost the quorum. A member's name now carries its list, a host with another is refused,
and `health` reads etcd's members. Voters that an earlier release let in are removed. Tests: `tests/operating/test_own_cluster.py`.
