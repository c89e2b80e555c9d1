# A pattern changed its datasets during a run

**Found by** an independent audit (by a model).

**How it showed.** Once a new dataset matched, old epochs piled up and a checkpoint was refused. A run could also move
to another dataset of the same name.

**Cause.** Each epoch was a new request by names.

**Fix.** `epochs` matches once and checks the datasets' ids.

**Test.** `test_a_pattern_stands_for_the_same_datasets_throughout_a_run` and
`test_a_run_never_moves_to_another_dataset_of_the_same_name`.

**Still open.** A resumed run matches anew, and its state is refused if more datasets match
(`test_a_resumed_run_keeps_what_its_pattern_matched`, expected to fail). Its request is the same as a new run's, and
[a guess gave wrong data](bug-pattern-takes-another-runs-datasets.md). `epochs` would have to be given the
checkpoint.
