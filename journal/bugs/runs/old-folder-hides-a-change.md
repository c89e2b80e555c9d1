# An older folder hid a change among the records to come

Severity: wrong answer. Fixed in 0.6.0.

**Found by** a review (by a model) of the manual's caveats.

**How it showed.** `shuffle --after` on a folder of 0.5.0 with half of a source passed, although the other half had changed. Used records could then come again early.

**Cause.** Such a folder has no digests of its sources, and `--same-sources` was asked for only after exclusions or a holdout by position.

**Fix.** It is asked for whenever the folder has only a part of a source.

**Test.** `test_a_folder_without_fingerprints_hides_no_change_among_the_records_to_come`.
