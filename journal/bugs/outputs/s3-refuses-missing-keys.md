# No output could be written with Ceph keys limited to a prefix

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** Ceph answers 403 for a missing key to those who may list only under a prefix.

**Cause.** eshuf took that for a refusal.

**Fix.** After a refused HEAD, a listing of one key decides. A key that is listed is still refused.

**Test.** `test_a_store_may_refuse_to_say_that_a_key_is_missing`. It was not tried against Ceph itself.

**Cost.** One more request for each missing key on such a store.
