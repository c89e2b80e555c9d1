# A chain could use an epoch number twice

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** After the epochs 0 and 1, a request that lacked `--epoch` was accepted, and gave the order of epoch 0
again.

**Cause.** Only the earlier job's number and those of its stops were compared.

**Fix.** The number must be higher than those. Storing all used numbers was the first idea, but would have missed plain
epochs that never named each other.

**Test.** `test_no_number_of_an_epoch_comes_twice` in `tests/order/test_takedowns.py`.

**Cost.** A chain can no longer count downwards. Recipes of such epochs still work.
