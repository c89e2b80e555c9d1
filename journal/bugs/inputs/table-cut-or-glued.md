# A table that was cut short, or joined without a line end, was read

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A table that ended within the second of four fields gave that stump as a row. Of two tables joined with `cat`, where the
first lacked its last LF, the second header became part of a row. Two short tables with BOMs were refused, with advice that made records of the headers.

**Cause.** The missing LF was added without a look at the row, and a header was known only at the start of a row. The sample of first
rows took the header after a BOM for a record that repeats the first row's values.

**Fix.** A last row without a line end must be as wide as the narrowest of the first rows. A row that ends with the header and has more
fields is refused. Asking every row for the header's width would be simpler, but ragged tables are common and were always read.

**Test.** The tests of tables in `tests/local/test_damaged_files.py`.

**Cost.** One comparison for each row. A cut within the last field cannot be seen, since that is also a sound file without its last LF.
Nor can a header that is glued to a row of a single column, since a sentence may end with that word.

**What failed.** The first fix compared the last row with the first rows of the part that one reader had cut. So a ragged `.tsv` file was refused
or not depending on the number of threads, which the fuzzer of inputs found. Now only the file's first rows count
(`test_only_the_first_rows_say_how_wide_the_last_must_be`).
