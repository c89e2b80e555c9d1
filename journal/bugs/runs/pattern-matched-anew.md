# A pattern changed its datasets during a run

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** Once a new dataset matched, old epochs piled up and a checkpoint was refused. A run could also move
to another dataset of the same name.

**Cause.** Each epoch was a new request by names.

**Fix.** `epochs` matches once and checks the datasets' ids.

**Test.** `test_a_pattern_stands_for_the_same_datasets_throughout_a_run` and
`test_a_run_never_moves_to_another_dataset_of_the_same_name`.

A resumed run still matched anew. Its request is the same as a new run's, and
[a guess gave wrong data](pattern-takes-another-runs-datasets.md).

**Second fix.** A state holds the match and a hash of its request. An `EpochLoader` that loads it turns the epoch and the
rest of the run into those of that match, so the manual's loop needs no change. `epochs` also takes a saved `match`,
for runs that load no state, or load it in a loader worker, from where it cannot reach the run.

**Test.** `tests/trainers/test_resume_on_pattern.py` and `test_a_resumed_run_keeps_what_its_pattern_matched`.

**Cost.** Without `match`, the run first waits for an epoch of the new match, and leaves it and the next one stored. They
may be another run's, so they are not removed. `submit` on a pattern always makes a dry run first. Older states have no
match, and are still refused if more datasets match.

**Ranks before their process group exists** still match anew, and [then compare](../trainers/ranks-slice-different-epochs.md).
