# The test of joint positions never ran on a cluster's orders

Severity: minor. Fixed in 0.3.0.

**Found by** a review of the manual's caveats (by a model).

**Cause.** The cluster's test has 64 records, and 2,000 seeds are too few for the 4,032 pairs of places.

**Fix and test.** `test_orders_through_a_cluster_pass` also runs 240 seeds of 4 records of very unequal sizes, which still spill.
That is enough for the joint positions, and for all 24 orders. None rejects.

**Cost.** About an eighth more time for that test.
