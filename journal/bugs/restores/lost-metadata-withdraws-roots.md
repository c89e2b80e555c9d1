# Lost metadata ended an export for a root that still stood

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** The export failed with "not under the roots".

**Cause.** A team without a record counted as removed.

**Fix.** That holds only if the metadata is neither lost nor being restored.

**Test.** `test_lost_metadata_withdraws_no_root`.
