# Parquet with many nulls passes the memory of writers and readers

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Lists padded with nulls to 4,096 entries took 641 MB under `--memory 250MB`. An epoch of 42 MB with a mostly null struct took 2.7 GB in a Python reader.

**Cause.** Row groups end at 8 MiB of eshuf's encoding, in which a run of nulls or a null struct takes a byte or two.

**Fix.** None yet. Groups are cut before their rows are parsed, so that threads can encode them. Counting the decoded size takes a pass before that.

**Test.** Two tests in `tests/parquet/test_parquet_memory.py` are expected to fail.

**Closed** by [a limit on the nulls of a row group](parquet-nulls-pass-the-memory.md).
