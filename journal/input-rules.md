# Guesses about inputs are one table of named rules

**Problem.** The checks of a list of files were calls in six files, with three overrides: `--several-sets`, naming `--format`, and weights. A user who had to name
`csv:backslash` lost every check that `--format` ended. Five more kinds of files needed checks, and each new check ran again when a load was repeated to
repair a dataset, so it could refuse data that an earlier release had taken.

| option | result |
|---|---|
| More calls, with the present overrides | `--several-sets`, given for one false alarm, also lets validation data in. Repairs stay exposed. |
| Ask the cluster whether the dataset exists, and then skip the rules | A dataset can exist while this part of it is new. |
| **One table, `--allow RULE`, and a refusal that waits for the upload's grant** | The grant says exactly whether the part is new. Chosen. |
| Also move the checks of a file's bytes into the table, on a sample | They need the whole file, and workers run them. They stay in the readers, with `:unchecked`. |

**Joined Parquet.** Refusing any bytes that the footer does not lead to was the first idea. Writers leave such bytes: padding, Bloom filters without a length,
and copies of column metadata. So the unused bytes only bound a search for a second file's start. A file without any costs no read. Reading all of the
joined files would need a footer for each, in plans and on workers, for files that no other tool reads.

**Partitioned text.** Adding the column would change records, which no format but Parquet does. So it is refused, unless all records have one value.

**Energon.** Its split file has only keys and lists of texts, so a scanner of 30 lines reads it, in YAML or JSON. A tar that the scanner fails to find under
`train` counts as held out, so such a mistake refuses.

**What other tools make of an output folder,** with `_manifest.json`:

| tool | the folder | `shard-*` |
|---|---|---|
| Spark 4.1, pyarrow 25 | right | |
| DuckDB 1.5 | right for Parquet and CSV. `read_json` looks for `*.json`, and finds only the manifest | right |
| Polars 1.44 | an error, for `_index` beside the shards, unless it is given `hidden_file_prefix` | right |

The guess that all four skip names that begin with `_` was wrong.

**An independent tester (a model)** tried files of pyarrow, pandas, DuckDB, Polars, fastparquet and Lance, and found five faults, which are fixed:

- Partitions that were added as separate `--part`s lost their column with only a note. A part cannot see the others' values, so there one value is refused too.
- A key within a nested JSON object passed for the partition's column.
- Energon's splits were mixed if the S3 keys could read but not list. The split file is now asked for by name.
- A TSV file with that column in its header was said to lack it, where it only needed `--format tsv`.
- The header of a joined CSV file became a record if its names had spaces or were Chinese. 0.5.0 refused those.

Joined Parquet was refused from all five writers, and fastparquet's own appends were read. No name or subfolder for the manifest and the index suits Polars, which takes
hidden files for data too. DuckDB's `read_json` finds no `.jsonl` in a folder, and with shards named `.json` it adds the manifest as a row.
