# `shuffle` refused inputs that fit in its memory

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Two Parquet files with long texts in their statistics were said to need 402 MB, and took 143. 4,000
small files were refused at 32 MB, and took 19.

**Cause.** A footer was charged 14 times its length, whatever it held. A list of files had a 16th of the memory, even
where no decoder takes its quarter.

**Fix.** A long footer is charged twice its length and 3 kB for each column chunk, if that is less. A list of plain
files has another 16th.

**Test.** `test_long_texts_in_a_footer_count_as_what_they_take` and `test_the_least_memory_takes_thousands_of_files`.

**Cost.** Long footers are read once more.

**Then.** Plain files are never given a buffer for a record that is larger than the largest of them, but their list could not use that room. Now it can.
32 MB takes 11,000 small files in 24 MB, and 5,600 small tars in 22. Files of over 4 MB, and compressed ones, gain nothing.

**What remains.** More than about 11,000 files still need more than 32 MB. The refusal says how much. Listing, the checks for doubles and splits,
and the planning of units all hold the whole list, so a smaller charge for each file would only move the limit. To end it, all of them would
have to work from a list on disk, which was not tried. The list takes under 2 kB of `--memory` a file.
`test_the_least_memory_takes_thousands_of_files` is expected to fail with 16,000.
