# The tutorial said that nothing repeats, and padded the tail

Severity: minor. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** It promised a resume "without losing or repeating a record", but its `tail="pad"` gives 32 records
twice in each epoch.

**Cause.** The sentence was about the resume, and the padding went unmentioned.

**Fix.** It promises the batches of an unbroken run, and says what `pad` repeats.

**Test.** `test_the_example_killed_and_resumed_ends_as_an_unbroken_run` checks that promise.

**Cost.** None.
