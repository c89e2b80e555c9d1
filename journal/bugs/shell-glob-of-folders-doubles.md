# A shell's `data/**/` read each file once for every folder above it

**Found by** an independent tester (a model).

**How it showed.** Two folders with 10 records in all gave 20, with exit status 0. So did `$(find data -type d)`.

**Cause.** A folder was refused only beside its files, not beside its folders.

**Fix.** A folder is refused if all its subfolders that hold files are inputs too. At first every deeper folder had to be one, but a shell does not follow links there.

**Test.** `test_a_shells_glob_of_folders_reads_no_folder_beside_those_in_it` in `tests/local/test_listing.py`.

**Cost.** To read a folder and its only subfolder on purpose, give weights or repeats.
