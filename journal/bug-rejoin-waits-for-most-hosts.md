# Three of five members waited for each other for good

**Found by** an independent tester (a model).

**How it showed.** After restarts, two members had the quorum of the three voters that were left. The other three never
rejoined, and no request was answered.

**Cause.** The new comparison before a rejoin wanted answers from most of the hosts, and not from most of the quorum.

**Fix.** It asks only the members that are in the quorum.

**Test.** `test_three_of_five_rejoin_two_that_have_kept_the_quorum` in `tests/cluster/test_etcd_identity.py`.
