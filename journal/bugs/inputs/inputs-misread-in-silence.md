# Five kinds of input gave wrong records in silence

Severity: wrong answer. Fixed in 0.6.0.

**Found by** a model, which tried what public bug reports of other tools describe.

**How it showed.** Three joined Parquet files gave 1,000 of 3,000 rows. Partitioned CSV and JSON lines lost their label. A table that was partitioned in two
ways was read twice. Lance tables were shuffled as text. Energon's held-out shards were mixed into training.

**Cause.** Nothing looked at a Parquet file's unused bytes, at the folders of text, at a file's end, or into `.nv-meta`.

**Fix.** [A rule](../../input-rules.md) for each.

**Test.** `tests/local/test_input_rules.py` and `tests/parquet/test_parquet_writers.py`.
