# A recipe called unchanged files different

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** `shuffle --recipe` said that the source differed if a file had been given twice in a row, or had no
records but decided a table's header or another tar's new keys.

**Cause.** A dataset listed its files by their records, and joined neighbours of one path. A recipe also took
`:drop-remainder` only from the first part.

**Fix.** The load lists each input, and notes those without records beside a neighbour. A file that is given twice can
so be a source too.

**Test.** `tests/order/test_recipe_files.py`.

**Cost.** Datasets of earlier releases still lack those files, and so does a part that has no records at all. Name the
inputs after `--recipe` for them.

**What was considered.** Entries of their own for empty files would have made a cache depend on them, and two parts
clash over one.
