# A coordinator's `/readyz` passed while it could take no job

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** It passed while etcd was full, and while all teams got 503 because it waited for a witness.

**Cause.** The probe asked only for the lease, which a full etcd still renews, and for the metadata.

**Fix.** It asks what a token's check asks, and whether a member is full. With `for_restore=1` it asks neither, since the administrator must get through to mend both.

**Cost.** At most one survey of etcd a second, while there are probes. A silent member makes that take seconds, so only one probe waits for it, for 0.2 s, and the others get the last finding.

**Test.** `test_a_coordinator_is_not_ready_while_etcd_is_full` and `test_a_coordinator_that_waits_for_a_witness_is_not_ready`.
