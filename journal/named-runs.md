# Runs have names

**Problem.** `keep_last` inferred a run from its jobs' dataset ids, resolved repeats, exclusions and seed. A takedown, or a pattern that matched one more dataset,
therefore began another run, and the old epochs stayed for ever. Python made up for that with about 100 lines that listed jobs, fetched their recipes and guessed which were its own.
[Two](bugs/takedown-keeps-old-phases.md) [bugs](bugs/run-removes-another-runs-epoch.md) had shown that a resumed run and a second run can send the same requests.

**Choice.** A job stores its run's name, and the cluster alone decides what goes. A dry run lists the epochs that a job would replace, so Python removes only what it is told.
The default name is a hash of the request as written, without exclusions, `--after` or `--consumed`.

| question | options | choice |
|---|---|---|
| Is the name part of a request's identity? | Always; never; only if given | Only if given. Two named runs must not share a job that either may remove. If the default counted too, a request from before the upgrade would no longer find its job, nor `--weights` that of the equal `--repeat`. |
| Forks without a name | One run; keep the ancestors | An epoch with `--after` still counts only against those that led to it. A fork's epoch often cannot be made again once its parent is gone. A plain epoch now counts against all, which ends the leak of a run that goes on without the flag. |
| Jobs of 0.5.0, which do not know how they were written | Leave them; one series for each team and seed; look in the old series too | The last. Leaving them leaks N epochs for each run. One series for each seed would read the jobs of all runs with the seed 42 at each commit. |
| Python pins patterns and weights to names and repeats | Send the request twice; send the name | The default name is an ordinary value of `run`, with the prefix `auto:`, and the match keeps it. |
| The name of a run with `mixture=` | All phases; none; the first | The first. Phases may be added, and a function has no last one. |

**Cost.** Two unnamed runs that differ only in exclusions are now one run. Three tests of such ablations now name theirs.

## Where a phase starts

Python summed each source's repeats with `Decimal`. Now the cluster's dry run returns the sums by digest, and Python passes them back unread.
Sending the last recipe as `after` would have reused `GoOnAfter`, but that lists resting sources in the manifest, and these epochs must keep their manifests.
Sending all earlier phases with each request is quadratic in the number of epochs.

## A folder's sources

Only a folder with a mixture gets `_sources`. A plain folder holds every record, so its audit already identifies the sources, and `shuffle a b` must give the same files
as a job on one dataset of both. A comment in `.huggingface.yaml` would have needed no new file, but `cp *` drops hidden files, and the check would then weaken in silence.
The audit stays for positions and old folders. Refusing old folders was weighed: it would stop every such run at the upgrade, for a change that must spare all the records that the folder took.

The guesses from paths in `mix_files.cc` stay too. They only add refusals: they catch a changed source at its old path beside `--new-sources`, which the manual promises.

## Shared files

Equal paths are not enough, since scripts load one temporary path again and again with other data. So every load now stores each file's identity, a hash of its real path, size and version, as
loads in parts always did. Older datasets are compared by path and count of records. The check reads the datasets' documents, so a new job on several datasets is submitted only while those can be read.
A check in the job's driver would not need that, but a dry run would then not show the refusal. Nothing was timed.
