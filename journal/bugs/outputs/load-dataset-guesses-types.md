# `load_dataset` of an output failed for most seeds, or changed values

Severity: wrong answer. Fixed in 0.4.0.

**Found by** an independent tester (a model).

**How it showed.** With a rare key in JSONL it raised for most seeds. In CSV it turned the code `00007` into `7`.

**Cause.** `datasets` infers types from the first rows, or from the first five samples of a tar, and holds later ones to those. A shuffle
changes which come first, and the card declared no types.

**Fix.** For all but Parquet and `.txt`, the card names a file that cannot exist, whose name says what to do. A caller who gives
`data_files` and `features` gets the rows, and the card still supplies the separator and the quoting. The search for backslashes in
`csv:backslash` shards, which only the card needed, is gone.

**A mistake.** Even with `features`, pandas took the text `NA` for a missing value, and guessed the types of columns without names, as
another tester (a model) showed. The card now turns the first off, and raises until the caller gives names.

**Not taken.** True types need every record parsed while shards are written, and a copy of pyarrow's and pandas' guesses. Declaring all
columns of a CSV as text would turn a program's numbers into strings without a word. One shard is no safe exception, since `datasets`
guesses for each piece of a file.

**Tests.** `tests/trainers/test_load_dataset.py`.

**Cost.** `load_dataset("DIR")` needs two more arguments, also for files whose first rows would have told the truth.
