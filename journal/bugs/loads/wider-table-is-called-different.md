# The same columns of a wider table were called different records

Severity: minor. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A load of Parquet with `--columns` was repeated after the files had gained another column, and was refused.

**Cause.** A header has an empty file that shards are modelled on. Arrow's schema is copied into it if no column was left out, and written anew otherwise, which gives other bytes.

**Fix.** Two headers are also the same if their columns, with all that is known of them, and their plain metadata are. The dataset keeps its first header.

**Wrong guess.** I first settled both schemas before comparing them, but they were settled already.

**Test.** `test_the_same_columns_of_a_wider_table_are_the_same_records`.
