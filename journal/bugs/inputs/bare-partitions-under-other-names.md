# Bare partitions still lost their column under other names

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Arrow's partitions were shuffled without their label, although the metadata named it.

| layout | cause | fix |
|---|---|---|
| `valid/` and `invalid/`, or `pos/train/` and `neg/train/` | A folder with a split's name was skipped. | None is. Whole paths are compared, less their Hive partitions. |
| `pos_part-0.parquet` | Only folders were compared. | So are the beginnings of names that have the same numbered end. |
| Folders named one by one, with another `basename_template` | Only `part-N` counted as Arrow's. | Any name with a digit does, since each template must have the file's number. |
| One partition in each `--part` | A part sees only one value. | It is refused if its first file lacks a listed column and has the number 0, unpadded. |

The rule for Hive's folders exempts a column whose values are all splits. This one does not: `dev` and `test` may be labels, and no note would tell of the loss.

**Tests.** `test_bare_partitions_are_refused_under_any_names` and `test_a_part_may_be_a_hive_partition_but_no_bare_one`.

**Cost.** More tables whose metadata lists a dropped column need `--allow lost-partitions`, such as `web_0.parquet` beside `books_0.parquet`.

**Again, with the number in the middle.** Another independent tester (a model) found that `pos_0_data.parquet` still lost its label, since a name was cut only at its last `_`.
It is now cut at the last `_` before its last digit. Names that share a longer numbered end share that one too, so no other cut is needed. The first test above has these cases.
