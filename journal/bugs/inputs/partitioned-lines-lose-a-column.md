# Partitioned text that was read as lines lost its column

Severity: wrong answer. Fixed in 0.6.0.

**How it showed.** Hive's `label=pos/000000_0` and `label=neg/000000_0` were shuffled with exit status 0, and no record had its label.

**Cause.** The rule `lost-partitions` looked only at formats that have columns, and a file without an extension is read as plain lines.

**Fix.** The rule also covers lines in files that are named as the writers of tables name them: without an extension, or `part-*`, as Spark's text is.
Such a file may hold JSON or have a header, so the column is looked for there first. Other `.txt` files in such folders are still read, since no writer of tables makes them.

**Test.** The cases of `lost-partitions` in `tests/local/test_input_rules.py`.

**Cost.** Such files need `--allow lost-partitions`, which gives the bytes that they gave before.
