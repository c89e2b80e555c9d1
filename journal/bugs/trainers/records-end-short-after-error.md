# `iter(epoch)` and `Batches.read` ended normally after an error that the caller had caught

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model), by reading.

**How it showed.** A caller that caught a `CorruptError` from `next` and went on saw the end of the epoch.

**Cause.** A generator that has raised is finished. Only `EpochDataset` guarded against that.

**Fix.** Both use that guard, which raises the error again.

**Test.** `test_a_read_that_has_failed_never_ends_as_if_it_were_whole` in `tests/trainers/test_python.py`.

**Cost.** One more Python call for each record of `epoch.records`, and for each batch of a loader.
