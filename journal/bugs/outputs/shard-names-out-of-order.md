# Past 100,000 shards, names sorted out of order

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `shard-100000` sorts before `shard-10001`, so `cat shard-*`, the card's pattern and eshuf itself read
such a folder out of order.

**Cause.** Numbers were padded to five digits, and a job may have 1,000,000 shards.

**Fix.** An output of over 100,000 shards has six digits in every name. Names follow from the stored epoch, so deciding
by the count alone would have changed the manifests and ETags of committed jobs. The epoch's format therefore says which
names it has, and a job's record says whether it was submitted with this rule, in case its document must be made again.
The card of an older epoch lists its shards in order.

**Test.** tests/cluster/test_shard_names.py and `Output.NamesOfSixDigitsVerify`. No test has a job of 0.2.0 with so many
shards.

**Cost.** For over 100,000 shards, a new job's manifest has other names than 0.2.0 gave for the same input. The records
and their order are the same.
