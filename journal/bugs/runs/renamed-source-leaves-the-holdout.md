# A changed source in a later phase got another holdout

Severity: wrong answer. Fixed in 0.6.0.

**Found by** a review (by a model) of the manual's caveats.

**How it showed.** With a holdout by position, a phase of `mixture=` that took `web-v2` for `web` trained on validation records.

**Cause.** Phases asked for `new_sources` only if the dropped dataset had exclusions.

**Fix.** They ask for it under such a holdout too. An earlier attempt was dropped since it stopped a sound run halfway, so a list of mixtures is now checked before its first epoch.
A phase that a checkpoint has behind it is not refused for its holdout. If a new takedown makes it ask, `new_sources` is read from the present mixture, since the saved one cannot be edited.

**Test.** `test_a_phase_does_not_swap_a_dataset_that_is_held_out_by_position_in_silence`, `test_a_takedown_of_a_dataset_that_a_past_phase_dropped_has_a_way_on`.

**Cost.** A sound swap under a holdout by position needs `"new_sources": True`, as two tests now say. A swap of a dataset that is only partly used still does not.
