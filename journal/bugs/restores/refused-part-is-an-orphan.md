# After a restore, a refused part counted as an orphan

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A part of a restored upload was refused as a duplicate. `health` and the workers' `/readyz` then failed.

**Cause.** Any block of an unrecorded part was taken to be from the lost time.

**Fix.** A load that begins on such an upload leaves a mark. The blocks of a marked part count only beside a document that describes no recorded part, which every confirmed part has.
Going by documents alone would have been simpler, but would miss a part whose document is on workers that are off.

**Cost.** One more read as a load begins.

**Test.** `test_a_part_that_is_refused_after_a_restore_is_no_orphan`.
