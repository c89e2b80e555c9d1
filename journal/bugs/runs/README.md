# Lessons: runs and mixtures

Most of these bugs come from one question: is this the same dataset, or the same run, as before? Each guess at the answer failed.

- **Neither a name nor a path identifies a source.** Excluded records came back after [a reload](takedown-ends-with-a-reload.md), under [a second name](takedown-misses-a-second-name.md) and from [a rewritten folder](rewritten-folder-is-a-new-source.md).
  The bugs ended when [any unknown input was refused](copy-of-a-dataset-is-a-new-source.md) until the user says that it is new.
- **A resumed run and a second run send the same requests.** Guessing [took another run's datasets](pattern-takes-another-runs-datasets.md), [removed its epochs](run-removes-another-runs-epoch.md),
  or [left old ones](takedown-keeps-old-phases.md). [A run's name](../../named-runs.md) settles it.
- **Match a pattern once, and store the match.** It was matched anew [at each epoch](pattern-matched-anew.md), and later [at each phase](phases-match-anew.md).
- **A second planner repeats the first one's bugs.** Python's own dropped [exclusions](phases-drop-exclusions.md) and missed [changed data](later-stage-misses-changed-data.md). Let the cluster plan.
- **An output must carry what its successor needs.** Folders lacked [their starts](folder-forgets-its-starts.md) and [their fingerprints](idle-source-changes-unseen.md), and a manifest's bytes could not change later.
- **A holdout is only as stable as what it draws on.** [Positions](holdout-moves-with-data.md) move, rows [hide their numbers](holdout-by-content-has-places.md), and tools [change physical types](holdout-by-physical-type.md).
  Test by changing the data, and not only the seed.
- **A digest of rows does not cover their meaning.** Recipes accepted [other labels](recipe-accepts-other-labels.md) and [other codes](recipe-accepts-other-codes.md).
- **Python converts almost anything.** [A mask, a dict and a tensor](python-misreads-arguments.md) all passed for something else. Check types where they enter.

[The index](../INDEX.md#runs) lists all of this area's entries.
