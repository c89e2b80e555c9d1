# `shuffle` passed `--memory` before it said that it was too little

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A folder of 200,000 files took 120 MB of 32 before it was refused. So did a Parquet footer of 300,000
column chunks pass 220 MB.

**Cause.** The list of files, all names of a folder, and a parsed footer were held before they were counted.

**Fix.** Folders and S3 listings are read piece by piece, and files that no longer fit are only counted. A footer's column
chunks are counted by walking its bytes, before Arrow sees it. Only as many footers as fit are parsed at once.

**Test.** `test_a_folder_of_very_many_files_is_listed_within_the_memory` in `tests/local/test_memory.py`, and
`test_a_run_that_is_refused_stays_within_its_memory` in `tests/parquet/test_parquet_files.py`.

**Cost.** Nothing that users notice.

**What remains.** The list is held in memory, so more than about 5,000 files are refused at 32 MB.
