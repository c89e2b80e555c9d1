# Three kinds of partition lost or doubled a column

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

| how it showed | cause | fix |
|---|---|---|
| Arrow's `write_dataset` names folders `pos/` by default, and takes the column out of the files. The shuffled rows had no label. | Only `label=pos/` counted as a partition. | `lost-partitions` refuses it, if the metadata of pandas or Hugging Face still lists the column. |
| `_source=web/` gave no rows beside another input. | Every name with a leading underscore was hidden. | A name with `=` is not, as for Spark. |
| `label=pos/` over files with the column `Label` gave both columns. | Hive writes keys in lower case, and names were compared exactly. | `doubled-partitions` refuses it. |

The metadata alone proves nothing, since `drop_columns` leaves it as it was. So the first rule also needs two folders whose files lack the same column, and those must lie within one
input or hold [numbered files](bare-partitions-under-other-names.md). Making `pos/` a column was rejected: with two levels of folders, the metadata does not say which is which.

Dropping the doubled column was rejected too. For Arrow, `X` and `x` are two columns, and the header of a dataset that is loaded again would have changed.

**Test.** `tests/parquet/test_parquet_partitions.py`.

**Cost.** A table with a dropped column, in folders by date, needs `--allow lost-partitions`. Bare partitions of a table without such metadata still leave no trace.
