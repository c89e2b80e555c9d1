# Earlier stored formats

[Stored formats](../docs/internals/stored-formats.md) specifies what eshuf writes now. It had grown hard to read, because each
field also told when it arrived. This entry keeps that history. eshuf still reads all of it, and `tests/stored/` has a cluster of
each format. The history of etcd's keys stands beside each key, in `src/cluster/coordinator/catalog/keys.h`.

## What each format added

Releases 0.1.0 to 0.5.0 write formats 1, 2, 4, 5 and 6. Formats 6 to 8 only add fields, keys and files, but earlier releases would ignore what they record.

| format | what it added |
|---|---|
| 3 | A worker's `revoked`, the `sequence` of a digest, and a backup's `machines`. |
| 4 | A worker's `finished`. |
| 5 | Woven blobs, caches and token documents. In a `Dataset`, each part's working folder and `header_rows`. |
| 7 | The files `cluster-ID-SECRET-HOSTS` and `forced-starts`, a backup's `catalog/retired`, and the sources' fingerprints in an `Epoch`. A `Dataset` always has the hash that identifies each file, which earlier only those with parts had. |
| 8 | The files `seen-...`, the keys `restore/history`, `restore/witnessed`, `restore/part/`, `healing/room`, `healing/refused/` and `lease/`, a job's `input` and `continues`, and a token's `asked_expiry` and `secret_mark`. |

Only 0.5.0 used the file `witnesses` in a worker's folder.

## Settings and blobs

- Earlier versions of `settings.json` have the same fields, and are raised at the start. Drains of 0.2.0 go by the names that `first_name_prefix` gives.
- A blob of version 1 ends with `ESB1`, and has pages of 65,536 bytes.

## Documents

- A document of version 1 has no coded records.
- An `Epoch` of version 2 holds its dictionaries itself. Starts, exclusions, stops, resting sources and earlier names of sources came with version 3.
- The shards of a job of 0.2.0 never have six digits.
- Up to version 3, a `Dataset` has a message for each block, and no sheets.

## Parquet rows of version 1

In version 1, which 0.2.0 wrote, the leaves stand in the file's order, with the file's levels, and
none is left out. A leaf that is required at every depth has no level. A repeated one has only runs and the 0. The
header is a line of JSON and then a Parquet file without rows. The line has `version`, and `columns`, a list of
`[name, type]` with any class names as a third string.

## Backups and output

- Earlier backups may lack `catalog/workers`. If a key appears twice, as 0.2.0 could write it, the greater value counts.
- Epochs that 0.5.0 or earlier shuffled lack the file `_sources`, and so may those of a dataset that 0.2.0 loaded.
