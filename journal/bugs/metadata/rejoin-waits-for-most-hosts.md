# Three of five members waited for each other for good

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After restarts, two members had the quorum of the three voters that were left. The other three never
rejoined, and no request was answered.

**Cause.** The new comparison before a rejoin wanted answers from most of the hosts, and not from most of the quorum.

**Fix.** It asks only the members that are in the quorum, and waits until it has seen two. At first one was enough, and on a busy
machine `test_a_member_keeps_its_disk_while_the_other_two_differ` then saw a member copy without comparing.

**Test.** `test_three_of_five_rejoin_two_that_have_kept_the_quorum` in `tests/cluster/test_etcd_identity.py`.
