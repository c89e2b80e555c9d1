# `--keep-last` removed later epochs for earlier ones

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With `--keep-last 2`, epochs 5 and 6 were removed when 3 and 4 were submitted afterwards. Epoch 1
with other `--shards` counted as a second epoch, and had epoch 0 removed.

**Cause.** A series was ranked by submission alone.

**Fix.** An epoch goes once N different epochs have committed that are later in number and were not submitted before it.
Ranking by number alone would have removed at once the epoch to which a run goes back.

**Test.** `test_keep_last_counts_only_later_epochs_that_were_submitted_later` in `tests/cluster/test_jobs.py`.

**Cost.** A run that goes back keeps up to N more epochs for a while.
