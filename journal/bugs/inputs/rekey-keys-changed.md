# New keys differed from those of 0.2.0

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** `a/000.tar` and `b/000.tar` gave other shards for the same seed, and repeating their load was refused
after the upgrade.

**Cause.** The fix in [rekey-differs-on-cluster](rekey-differs-on-cluster.md) changed the count that goes into each key.

**Fix.** That fix is undone. A seed's bytes must not change between releases, and one command over such tars is the
commoner use.

**Test.** `test_tars_of_one_name_keep_the_new_keys_of_0_2_0` in `tests/cluster/test_binary_inputs.py`. Its keys come
from 0.2.0.

**Cost.** The older bug is now met by a refusal.
