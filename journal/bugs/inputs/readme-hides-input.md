# A README made a whole input vanish beside Parquet

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A folder of JSON lines with a `README.md` was given together with a folder of Parquet. The command
succeeded with 10 of 2,010 records.

**Cause.** Every folder with a `README.md` and no Parquet was taken for the top of a repository, whose other files are
left out.

**Fix.** Other data is refused by name. See also [data-at-top-of-repository](data-at-top-of-repository.md).

**Test.** `test_other_data_beside_a_readme_is_not_left_out_for_parquet_elsewhere` in
`tests/parquet/test_parquet_files.py`.

**Cost.** Nothing that users notice.
