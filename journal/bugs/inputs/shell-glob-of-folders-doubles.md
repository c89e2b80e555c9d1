# A shell's `data/**/` read each file once for every folder above it

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Two folders with 10 records in all gave 20, with exit status 0. So did `$(find data -type d)`.

**Cause.** A folder was refused only beside its files, not beside its folders.

**Fix.** A folder is refused if all its subfolders that hold files are inputs too. At first every deeper folder had to be one, but a shell does not follow links there.

**Since then.** [One rule](../../one-set.md) has replaced this check, with its cost and its gaps. Its tests are in `tests/local/test_one_set.py`.

**Cost.** To read a folder and its only subfolder on purpose, give weights or repeats.
