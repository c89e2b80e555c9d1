# Runs whose mixtures began alike removed each other's epochs

Severity: loss. Fixed in 0.6.0.

**Found by** the fixer (a model) of [the same bug in lists](annealing-ablation-removes-epochs.md).

**How it showed.** Two unnamed runs had `mixture` functions, or lists that grew as they went, with one first entry. The second removed all epochs of the finished first.

**Cause.** The default name tells only of the mixtures that are known at the start, and jobs of one name with the same records and exclusions counted as one run.

**Fix.** Such a run sends `changes_mixture`, and its job's *input* then also covers the epoch's number, starts and repeats. So a job counts only against those that its client lists in `continues`,
which are the jobs that the run has asked for. A run that resumes without its match asks a dry run for the input of the epoch before. No stored field is new.

| rejected | why |
|---|---|
| Hash the mixtures so far into the input | A run that stays at the first mixture would still lose its later epochs to one that has left it. |
| Let the cluster follow starts and repeats | Two runs can meet at one start, so that would be a guess. |
| Name the run by its function's code | Closures and ranks differ where runs do not, and the other way round. |

**Test.** `test_runs_whose_mixtures_begin_alike_remove_only_epochs_that_they_asked_for`, `test_a_run_with_a_mixture_function_stays_one_without_its_match`.

**Cost.** An unnamed run with `mixture` that goes back to an older checkpoint with other mixtures or exclusions leaves the epochs that the checkpoint did not know.
Two unnamed runs that make the very same request still share that job, and it goes when either is done with it.
