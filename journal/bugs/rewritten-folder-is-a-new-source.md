# A dataset's own folder passed for a new source

**Found by** an independent tester (a model).

**How it showed.** Spark wrote the folder again, with one more record and new names for its files. `shuffle FOLDER --after JOB` gave the excluded record and all used ones.

**Cause.** An input was compared with a dataset's name and its files' paths and names, but not with the folders above them.

**Fix.** A folder stands for a dataset whose files lay in it, unless another input has that dataset's files. So does a glob that covers them, which the first fix missed.

**Test.** `test_a_folder_that_is_written_again_keeps_its_takedown`.
