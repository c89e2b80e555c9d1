# A source was read again with another part's options

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Only a later part had `:drop-remainder`. After one lost disk jobs failed, and later the committed
epoch was unreadable, though no file had changed. A cache that was moved to files with a remainder failed alike.

**Cause.** Blocks were read again with the dataset's joined format, which has the options of part 0, and for Parquet the
columns of all parts.

**Fix.** Each stretch is read with its own part's format. The parts' records in etcd have always had it, so datasets of
0.4.0 are mended too. A load that moves a cache notes its format in the document. Release 0.4.0 did not, so a worker
that is refused a file of rows or tokens tries once more without the remainder. The digests prove the result either way.

**Test.** `test_a_remainder_is_dropped_again`, and the seeded property in `tests/s3/test_any_source_comes_back.py`.

**Cost.** Each pass over a dataset of several parts lists their records.

**What was considered.** A table of formats in the document would have left old datasets broken, or needed two paths.
Always dropping the remainder fails, since that option makes the check of a token's width stricter.
