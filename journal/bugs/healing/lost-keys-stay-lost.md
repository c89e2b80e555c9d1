# A WebDataset's lost keys came back only for a cache

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A dataset in place or under a root lost its list of keys. Jobs of it together with another dataset
then never committed, though no file had changed.

**Cause.** Only caches had their keys shelved, and the healer took a dataset in place to have nothing to regain.

**Fix.** Keys are shelved for every dataset that has a source or is in place. The shelves fetch those of earlier
releases by themselves.

**Test.** `test_lost_keys_come_back`.

**Cost.** Each metadata host stores those keys, as far as it has room.

**What was considered.** Making the keys from the files again needs no room. But a load cuts them into blobs in the
order in which its units happen to end, so it would take a pass over the whole part, and a second way to store them.
