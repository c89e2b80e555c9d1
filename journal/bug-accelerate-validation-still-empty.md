# Under Accelerate, a prepared validation loader can still be empty after a resume

**Found by** an independent tester (a model).

**How it showed.** From a checkpoint at an epoch's start or end, the first pass had no records, and nothing was raised.

**Cause.** The first restored loader to begin is taken for the one that trains, and a training loader at position 0, or
made later, is not counted.

**Still open.** No fix has been tried. Leave validation loaders out of `prepare`.

**Test.** `test_accelerate_validates_in_full_after_a_resume_at_an_epochs_start`, expected to fail.
