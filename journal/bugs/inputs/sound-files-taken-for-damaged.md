# Checks for damage refused sound files

Severity: failure. Fixed in 0.6.0.

**Found by** a model, with files that Polars, Python's `csv`, `tar` and `dd` wrote.

**How it showed.** Polars' Parquet with 8 KiB of zeros in a value was called an unfinished download, and one with values of 9 MB was called cut short. Also refused
were a text that begins with U+FEFF, `PAR1` or `GGUF`, `fineweb_2` beside `fineweb`, a tar joined with an empty one, and padded gzip.

**Cause.** Each check used less than the format says. Polars puts a page's least and greatest value whole into the page's header, which is not compressed.

**Fix.** A run of zeros makes the reader walk that column's pages, and only their bodies count. A header may grow with `--memory`. A magic includes the version after
it. A partition must have the number 0, or its lengths must be found in the whole.

**What stays in doubt.** A tar with 16 KiB zeroed can be, byte for byte, a sound tar joined with an empty one. Runs of whole pages are still refused, and `:unchecked` takes them.
A gzip file of one member, whose second was never written, now passes for a padded one, as it does for `gzip`.

**Test.** `tests/local/test_sound_files.py` and `tests/parquet/test_parquet_writers.py`.
