# A holdout by content moves when another tool rewrites Parquet

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** DuckDB compacted a file of pyarrow's that had a `decimal(10, 2)`. The tables were equal, but 463 of 509 validation rows were then trained
on. The same happened when INT96 times became INT64.

**Cause.** The hash is of eshuf's encoding of the row, which holds physical values, and Parquet has several physical types for those two.

**Fix.** [A holdout by a key column](../../holdout-by-a-key.md), and a refusal of `content` for the types that tools store differently. The draw by content itself cannot be mended. Take equal tables A and B in two physical types. 0.3.0 and 0.4.0 hold out different rows of them, and a released request
must keep its records. So the same request cannot hold out the same rows of both: one canonical form would itself move the holdout of every run on the other form.
A plain refusal would make runs rewrite their files, which moves their holdouts too, so `content:unchecked` keeps them. A request sees only its own files, so it cannot tell that they were rewritten,
except with `--after`, which refuses a known source with other records.

**Test.** `tests/parquet/test_parquet_keys.py`.
