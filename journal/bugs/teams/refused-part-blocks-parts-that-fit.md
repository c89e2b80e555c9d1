# The leftovers of a refused part get parts refused that fit the quota

Severity: failure. Fixed in 0.4.0.

**Found by** an independent tester (a model), in the fix for [loads that report no bytes](load-that-reports-no-bytes.md).

**How it shows.** Under a quota of 100 MB, a part of 300 MB is refused. A part of 20 MB is then refused too, until the first one's blocks are
deleted, which waits for silent workers and for the dataset's other loads. The refusal advised removing old epochs.

**Cause.** A load was charged with all that the workers hold of the upload beyond its recorded parts. Blocks do not say which load sent them.

**Fix.** A load is charged only with what the upload has gained since it began. That was first rejected, since overlapping loads of a
client that lies could then store without end. But they could before: only renewals were metered, and such a client need not renew.

**Test.** `test_what_a_refused_part_has_left_does_not_count_against_the_next`.

**Left.** A load is still charged with what another part sends beside it, also if that one is then refused or killed.
That was [fixed later](quota-had-three-ledgers.md).
