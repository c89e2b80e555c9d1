# A Parquet page without values was taken for the end of its column

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** pyarrow writes such pages into list columns if pages are about 1 KiB. eshuf refused the file as damaged.

**Cause.** Arrow's column reader gives no levels for such a page, as it does at the end. Within a row group's last row, that
could also have cut a list short.

**Fix.** Those pages are skipped, and a column that ends before the count in its footer is refused.

**Test.** `test_a_page_without_values_does_not_end_its_column` in `tests/parquet/test_parquet_files.py`.

**Cost.** Nothing.
