# Unnamed runs removed each other's epochs

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model). No release had it.

**How it showed.** Of two ablations that differed in their exclusions, the one that was ahead removed the other's only epoch. After a dataset was replaced under its name, a new run
removed the finished run's epochs, which were the last copy of the old records. Three tests of ablations had been given run names, and so hid it.

**Cause.** [The default name of a run](../../named-runs.md) is a hash of the request as written, without exclusions, and all epochs of one name counted against each other.

**Fix.** The name still says where to look, but it proves nothing. Each job stores its *input*, a hash of its datasets' digests and its exclusions. Without a given name, an epoch
succeeds another only if it has that input, descends from it by `after`, or lists that input in `continues`. Python's `epochs` keeps the inputs that its run has had in the match, and sends them.

| rejected | why |
|---|---|
| Succeed epochs whose exclusions the later one includes | An ablation that only adds exclusions would remove its baseline. |
| Put digests and exclusions into the default name, and have the match keep the first | Stored jobs would lose their runs at the upgrade. It is also symmetric: a baseline would remove the epochs of a fork of its checkpoint. |
| A random id for each run | Ranks without a process group cannot agree on one. |

**Tests.** `test_an_ablation_removes_no_epoch_of_another` and `test_a_run_on_a_replaced_dataset_removes_only_epochs_of_the_same_records`. The tests of ablations at a quota are unnamed again.
Two tests had asked that a run stay one through a takedown or a grown pattern with neither a name nor a match. Those are the very requests of an ablation, so they now give one or the other.

**Cost.** A run that changes its records without a name, `--after` or a match leaves its last epochs behind, as in 0.5.0. If they fill its quota, the error names the ways on.
A fork that resumes a baseline's checkpoint with more exclusions
still looks like a takedown, and counts against that baseline.
