# Parquet with very many nulls passed the memory

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Lists that were padded with 4,084 nulls took `shuffle` past `--memory`. Null structs of 50 fields gave row groups that Python could not read ahead within its limit.

**Cause.** Row groups were cut by the bytes of eshuf's rows, in which a run of nulls or a null struct takes about one byte. Arrow holds levels and a slot for each.

**Fix.** A row group also ends at 4 Mi of such nulls. The thread that encodes it counts them and begins the next one. Counting where slices are planned would have parsed
every row twice, and once on a single thread. Nulls that take a byte each do not count, so that flat tables keep their bytes.

**Test.** Three tests of nulls in `tests/parquet/test_parquet_memory.py`.

**Cost.** Such shards have more row groups, and so other bytes than in 0.4.0.
