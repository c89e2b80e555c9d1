# A saved match let a changed dataset pass

**Found by** an independent tester (a model).

**How it showed.** After a dataset was loaded again with one more record, a resumed run trained on an excluded record, or on its validation set, although it was given its match.

**Cause.** A match of mixtures had only the digests of the epochs so far, and not that of a later epoch's dataset with exclusions. A run with only a holdout by position had no match at all.

**Fix.** A match has the digest of each dataset whose records the run leaves out by their places.

**Test.** `test_a_match_refuses_a_changed_dataset_whose_records_are_left_out_by_place`.

**Cost.** A run with such a holdout makes a dry run before each epoch.

**Still open,** for lack of time: a match forgets a dataset over a stage that lacks it, and has no digest for a later epoch's holdout. It also refuses a later epoch's dataset that was cleaned of its
takedown. See `tests/open/test_open_matches.py` and `test_open_cleaned_datasets.py`.
