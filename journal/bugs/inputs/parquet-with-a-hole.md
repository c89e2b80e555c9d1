# Parquet with an unwritten stretch gave wrong values

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A file with pyarrow's defaults had 4 or 16 KiB of zeros in a page. `shuffle` exited with 0, and the shards had wrong embeddings under valid CRCs.

**Cause.** The search for holes was only in the reader of streams, and few writers give pages a CRC.

**Fix.** The stored bytes of compressed columns are searched as they are read. Sound pages can hold long runs too: Snappy steps by a 32nd of what it has failed to compress,
and by my arithmetic could pass over 3,912 zeros. A limit of 4 KiB then refused sound files at once. In 23,000 trials the longest stored run was 4,745 bytes,
and in 3,000 it was 2,075 for zstd and 79 for LZ4. So the limit is 8 KiB, and a hole of 4 KiB cannot be told from a sound page. Brotli may store whole pages as they are, and a tester showed the same for LZ4 and gzip, so those are left out. gzip has its own CRC.

**Test.** `tests/parquet/test_parquet_holes.py`, which also has sound zeros under every codec.
