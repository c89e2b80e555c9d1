# A shell's `epoch-0/*` made records of the manifest and the index

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** The command was refused for mixed formats, with the advice to give `--format`. With that it wrote 1,012 records for 1,000.

**Cause.** Those files were left out only inside a folder, and the shell names them one by one.

**Fix.** They are left out and counted unless they are the only input, as Spark's markers are.

**Test.** `test_a_shells_glob_in_an_output_reads_only_its_shards` in `tests/local/test_listing.py`.

**Cost.** A file of data that is named `_index` can only be read alone.
