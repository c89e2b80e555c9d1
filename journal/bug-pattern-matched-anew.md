# A pattern changed its datasets during a run

**Found by** an independent audit (by a model).

**How it showed.** Once a new dataset matched, old epochs piled up and a checkpoint was refused. A run could also move
to another dataset of the same name.

**Cause.** Each epoch was a new request by names.

**Fix.** `epochs` matches once and checks the datasets' ids. A run that begins after epoch 0 takes the match of the
newest job for its first epoch.

**Test.** `test_a_pattern_stands_for_the_same_datasets_throughout_a_run`,
`test_a_run_never_moves_to_another_dataset_of_the_same_name` and `test_a_resumed_run_keeps_what_its_pattern_matched`.

**Cost.** A listing of the team's jobs when such a run begins.

**Still open.** A resume in epoch 0, or in an epoch whose job is gone, matches anew, and its state is refused. At 0 the
request is the same as a new run's, which must not silently get old data. `epochs` would have to be given the
checkpoint.
