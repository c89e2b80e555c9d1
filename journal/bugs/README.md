# Bugs

Each entry says how a bug showed, its cause and its fix. Each area's page has the lessons that its entries share, so read that page before you change the area.
[The index](INDEX.md) lists all entries, and [the advisories](../../ADVISORIES.md) tell users what to check.

| area | subjects |
|---|---|
| [inputs](inputs/README.md) | Listing files, and cutting them into records |
| [loads](loads/README.md) | Storing a dataset, and confirming it |
| [jobs](jobs/README.md) | The exchange, stragglers, waiting for input, and the commit |
| [runs](runs/README.md) | Mixtures, holdouts, exclusions, recipes and `--keep-last` |
| [outputs](outputs/README.md) | Reads, exports, output folders and object stores |
| [trainers](trainers/README.md) | Loaders, ranks and resumes in Python |
| [healing](healing/README.md) | Counting copies, rebuilds, sources and disk space |
| [drains](drains/README.md) | Drains, notices, maintenance and stopping a cluster |
| [metadata](metadata/README.md) | etcd's members, replaced hosts and repeated requests |
| [restores](restores/README.md) | Backups, restores and lost metadata |
| [teams](teams/README.md) | Access, quotas, and one team's effect on the others |
| [operating](operating/README.md) | Health, starting and upgrading |
| [memory](memory/README.md) | Limits on memory and descriptors |
| [tests](tests/README.md) | Tests that failed on sound code, or passed on broken code |

An entry describes the code as it was, so the tests and functions that it names may be gone.

## The header

The line below an entry's title gives its severity and its state, as in `Severity: loss. Fixed in 0.6.0.` The other states are `Open.` and `Not changed.`

| severity | meaning |
|---|---|
| loss | Data could be lost, or was confirmed with fewer copies than promised. |
| wrong answer | Records were missing, doubled or changed without an error, or a check passed that should have failed. |
| leak | Somebody could read or write without the right to. |
| failure | Sound work failed, hung or was refused. |
| minor | Work was slow or wasted, a message misled, or only a test was wrong. |

The release is the first that had a fix. Later paragraphs of the entry may tell of further fixes, or of a case that remains.
Some older entries are of bugs that were made and fixed between two releases. The severities of entries before 0.6.0 are model-labelled from their text.

## Adding an entry

Write one for each bug that a release had. Put it in its area's folder, give it the header, and run `python3 scripts/index_bugs.py`.
At the third bug with one cause, change the design.
