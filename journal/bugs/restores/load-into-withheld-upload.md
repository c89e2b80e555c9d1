# A new load was confirmed into an upload that had been removed

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** After a restore, `dataset add` said `ready`, but jobs were refused, and `health` advised removing the dataset.

**Cause.** The load took over the withheld upload of that name.

**Fix.** A withheld upload is neither opened, given a part nor sealed. The refusal says to remove or keep it. Replacing it unasked would delete
blocks that a later backup may need.

**Tests.** `test_no_load_goes_into_an_upload_that_was_removed`.

**Cost.** None.
