# A dataset's own folder passed for a new source

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Spark wrote the folder again, with one more record and new names for its files. `shuffle FOLDER --after JOB` gave the excluded record and all used ones.

**Cause.** An input was compared with a dataset's name and its files' paths and names, but not with the folders above them.

**Fix.** A folder stands for a dataset whose files lay in it, unless another input has that dataset's files. So does a glob that covers them, which the first fix missed.

**Test.** `test_a_folder_that_is_written_again_keeps_its_takedown`.

**Third fix,** after another independent tester (a model) tried globs. One that was relative stayed as typed, and so covered nothing.
One with `**` was cut there, so it stood for the first dataset below, which hid a changed source and refused a new one.
Paths are now resolved as far as they exist, the whole glob is matched, and datasets that another input has are passed over.
Resolved paths alone missed a glob whose wildcard stands for a link, so the paths as typed count too.
`test_a_glob_keeps_its_takedown_beside_another_source` and `test_a_glob_with_two_stars_can_be_a_new_source` show it.

**A new file that is named by itself,** as a shell does with `crawl/*.txt`, covered no earlier path, and still lost its exclusions. One more guess was built for it: an input stood for a
missing dataset whose file had gone from its folder. That also refused new data in such a folder, with no way out but to move it, and was dropped for [the rule without guesses](copy-of-a-dataset-is-a-new-source.md).
The cases `part-0-b.txt` and `*-b.txt` of the first test show it, and one test in `tests/s3/test_s3_exclusions.py`.
