# A saved match let a changed dataset pass

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** After a dataset was loaded again with one more record, a resumed run trained on an excluded record, or on its validation set, although it was given its match.

**Cause.** A match of mixtures had only the digests of the epochs so far, and not that of a later epoch's dataset with exclusions. A run with only a holdout by position had no match at all.

**Fix.** A match has two kinds of digests. Those of the datasets that its epochs depend on always bind. It also *notes* those of every other dataset that the run has seen: an earlier stage's,
a later epoch's, or a plain run's. A noted one binds just if the request leaves out its records by their places, through an exclusion or a holdout, or if a `mixture` goes on
after an epoch that had it. A third tester found that last case: a run that changed from weights to `mixture` repeated records of a changed dataset.
A fourth found the same for a stage that adds a dataset and keeps the repeat 0.5. That check was [too narrow](later-stage-misses-changed-data.md).

**What failed.** The first fix had one kind. So it forgot a dataset over a stage that lacked it, had none for a later epoch's holdout, and refused a later epoch's dataset that had been cleaned of its
takedown. Another independent tester (a model) found all three.

**Tests.** `tests/trainers/test_changed_datasets.py` and `test_a_match_refuses_a_changed_dataset_whose_records_are_left_out_by_place`.

**Cost.** A run with a match makes up to three dry runs before each epoch. With a holdout by position, a dataset that a later epoch names cannot be replaced by other records under that name.
A `mixture` that is a function is not asked ahead for this, since it may draw random numbers or depend on the loss. Only its run's `datasets` are noted before they are read.
