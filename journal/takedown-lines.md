# What a takedown's line names

A line `web:17` counts records by their places, so it hits another record once `web` is replaced. In a tester's case, 20 of 20 bad records stayed in and 20 good ones went.

| option | why not |
|---|---|
| `locate` refuses if the name has other records now | It misses a dataset that is replaced after the list was written, and any run on one machine. |
| A named run refuses exclusions for a name whose digest has changed | It misses runs without a name or without a job that is left, and refuses a sound list for the new data. |
| A header line with the digests | Lists are joined, sorted and cut with `grep`, which loses it. |
| `web:17 DIGEST`, or `web:DIGEST:17` | Scripts that split at white space, or take the second field as the number, would break. |
| `web@DIGEST:17` | A source on one machine is a path, and snapshots have such names. |
| `web@digest=DIGEST:17` | Chosen. |

The digest is part of the source's text, so it travels through `exclude`, the parts of a long list and `exclude_hashes` without a new field. It is only checked, and never stored:
the job, its order and its manifest are those of the plain lines. A name's plain lines are joined to those with a digest as they are read, since a long list has one hash for each source.

Plain lines are still taken on trust, and so is a list that a script builds from `dataset` and `record_in_dataset`. Hence each origin has its whole line, as `exclusion`.
