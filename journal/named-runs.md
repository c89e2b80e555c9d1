# Runs have names

**Problem.** `keep_last` inferred a run from its jobs' dataset ids, resolved repeats, exclusions and seed. A takedown, or a pattern that matched one more dataset,
therefore began another run, and the old epochs stayed for ever. Python made up for that with about 100 lines that listed jobs, fetched their recipes and guessed which were its own.
[Two](bugs/runs/takedown-keeps-old-phases.md) [bugs](bugs/runs/run-removes-another-runs-epoch.md) had shown that a resumed run and a second run can send the same requests.

**Choice.** A job stores its run's name, and the cluster alone decides what goes. A dry run lists the epochs that a job would replace, so Python removes only what it is told.
The default name is a hash of the request as written, without exclusions, `--after` or `--consumed`.

| question | options | choice |
|---|---|---|
| Is the name part of a request's identity? | Always; never; only if given | Only if given. Two named runs must not share a job that either may remove. If the default counted too, a request from before the upgrade would no longer find its job, nor `--weights` that of the equal `--repeat`. |
| Forks without a name | One run; keep the ancestors | An epoch with `--after` still counts only against those that led to it. A fork's epoch often cannot be made again once its parent is gone. A plain epoch now counts against all, which ends the leak of a run that goes on without the flag. |
| Jobs of 0.5.0, which do not know how they were written | Leave them; one series for each team and seed; look in the old series too | The last. Leaving them leaks N epochs for each run. One series for each seed would read the jobs of all runs with the seed 42 at each commit. |
| Python pins patterns and weights to names and repeats | Send the request twice; send the name | The default name is an ordinary value of `run`, with the prefix `auto:`, and the match keeps it. |
| The name of a run with `mixture=` | All phases; none; the first | The first. Phases may be added, and a function has no last one. [A list now counts whole](bugs/runs/annealing-ablation-removes-epochs.md). |

**Cost.** Two unnamed runs that differ only in exclusions are now one run. Three tests of such ablations now name theirs. That was a mistake, and [was taken back](bugs/runs/unnamed-runs-remove-each-other.md).

## Where a phase starts

Python summed each source's repeats with `Decimal`. Now the cluster's dry run returns the sums by digest, and Python passes them back unread.
Sending the last recipe as `after` would have reused `GoOnAfter`, but that lists resting sources in the manifest, and these epochs must keep their manifests.
Sending all earlier phases with each request is quadratic in the number of epochs.

## A folder's sources

Only a folder with a mixture gets `_sources`. A plain folder holds every record, so its audit already identifies the sources, and `shuffle a b` must give the same files
as a job on one dataset of both. A comment in `.huggingface.yaml` would have needed no new file, but `cp *` drops hidden files, and the check would then weaken in silence.
The audit stays for positions and old folders.

The guesses from paths in `mix_files.cc` stay too. They only add refusals: they catch a changed source at its old path beside `--new-sources`, which the manual promises.

## Shared files

Equal paths are not enough, since scripts load one temporary path again and again with other data. So every load now stores each file's identity, a hash of its real path, size and version, as
loads in parts always did. Older datasets are compared by path and count of records. The check reads the datasets' documents, so a new job on several datasets is submitted only while those can be read.
A check in the job's driver would not need that, but a dry run would then not show the refusal.

## What an independent tester (a model) found

| found | what was done |
|---|---|
| `--after` on a folder of 0.5.0 could still bring an excluded record back. | It is refused where the audit cannot see the whole source, unless `--same-sources` is given. Writing the folder again is no way out, since that may need every folder before it. Comparing the files' times would pass a source that was moved into place. |
| A later phase of `mixture=` took `web-v2` without the exclusions of `web`. | It needs `new_sources`. Unlike `--after`, a dataset that is only partly used or held out by position does not ask for that. Changing datasets is what phases are for, and asking for it after such a holdout stopped a sound run in the tests. [It is asked for now](bugs/runs/renamed-source-leaves-the-holdout.md). |
| A file that was downloaded again between two loads has a new time, and so came twice. Two datasets of 0.5.0 from one temporary path with equal counts were refused. | Files of one path and count are now compared by the digests of the blocks around them. Small files share a block, so where that block differs, the identities still decide, and old datasets are still refused. [Now all such are](bugs/runs/partly-rewritten-folder-comes-twice.md). |
| Each request compared all files again. A dry run on 3,000 datasets of 30 files took 322 ms of the coordinators' CPU, against 85 ms in 0.5.0. | A coordinator remembers the sets that passed. Its first request still takes 450 ms and fetches each document, and three later ones took 55 to 105 ms, against 71 to 75 ms in 0.5.0. |

The rule for forks without a name stays. Without it, a script of 0.5.0 with two forks loses the slower one's only epoch, [as it once did](bugs/runs/keep-last-removes-another-branch.md).
With it, an unnamed run that goes on with `--after` keeps the epoch that it had shuffled ahead. That can be removed by hand, and `--run` prevents it.

These held:

- Twelve kinds of Python run were begun by 0.5.0 and resumed after the upgrade, three of them with `content:unchecked`. All epochs had the digests that 0.5.0 gives.
  The two whose later phases differ from the first left their old epochs, as the changelog says.
- Six runs of two teams made 40 epochs each, with changing exclusions and `--after`, through 20 kills of coordinators. Each kept exactly its last epochs.
  A closed team lost none, and was trimmed once it was confirmed, although all coordinators were killed just then.
- A holdout by a key gave the reference's records for six Parquet and three JSON forms of one nested table, on one machine and on a cluster.
