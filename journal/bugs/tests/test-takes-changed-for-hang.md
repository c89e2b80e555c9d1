# A test took "changed" for "hang"

Severity: minor. Fixed in 0.5.0.

**Found by** a full run of the tests.

**How it showed.** `test_an_export_ends_while_all_disks_hang` failed after 134 s in all, of which 130 are its limit for the export.

**Cause.** It began that limit once `health` said "hang". That is also part of "copies have not been checked since the workers or the healer changed", so the limit began before the hang was noticed, which takes 10 s.
The export's patience of 120 s counts from then. This comes from the test's length, since the answer of `health` was not kept.

**Fix.** It looks for the word, with its space. The limit is unchanged.
