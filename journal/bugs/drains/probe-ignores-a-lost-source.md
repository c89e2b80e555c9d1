# A rollout on `/readyz` destroyed a cache whose source was gone

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A cache's files were deleted, and `health` said so. `/readyz` passed, and the first machine that was replaced took the dataset and an epoch without spares with it.

**Cause.** The probe had its own list of conditions, and never asked about sources. The healer counts a cache's one copy as complete.

**Fix.** `health` and the probe give [one list of risks](../../one-list-of-risks.md). The probe also fails until the present workers have seen some of each cache's files.

**Cost.** While something probes, each coordinator checks up to 20 files a second of each cache.

**Test.** `test_no_machine_may_go_while_the_source_of_a_cache_is_gone` in `tests/operating/test_risks.py`.
