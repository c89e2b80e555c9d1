# A later stage on a changed copy trained on the holdout

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model), as a lead.

**How it showed.** A run had a holdout by position. Its next stage, with the same holdout and the run's match, took a changed copy under another name, and trained on 83 of 89 validation records.

**Cause.** Only the phases of one `mixture` were checked for such a swap. A later stage knew its predecessor's datasets by name or digest, and the copy had neither.

**Fix.** A stage with a holdout is refused if it adds an unknown dataset and leaves out one that an earlier stage held out by position. `new_sources=True` says that it is other data.
A stage without any holdout is not asked, since fine-tuning on other data looks just so.

**Test.** `test_a_holdout_by_position_is_not_lost_to_a_changed_copy`.

**Cost.** Such a stage on other data needs that argument.
