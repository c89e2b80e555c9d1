# New checks of input refused to repair what an earlier release had loaded

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A dataset that 0.4.0 had loaded from padded token files could be neither repaired nor moved, since
the repeated load took the padding for damage.

**Cause.** A repeated load looked for damage as a first one does.

**Fix.** Once a part has arrived, only the digests judge its files.

**Test.** `test_a_repeated_load_judges_its_files_only_by_their_records`.
