# A list of exclusions became data, or was passed over

Severity: wrong answer. Fixed in 0.5.0.

**Found by** independent testers (models).

**How it showed.** In `--exclude takedowns/*.txt`, the second list became an input. A list inside a folder of text was also
read as data, and shifted the numbers of the records after it. A quoted glob skipped `_urgent.txt`.

**Cause.** Lists were never compared with the inputs, and were listed by the rules for inputs, which leave out hidden names.

**Fix.** An input that directly follows `--exclude FILE` is refused if it reads as a list. So is any local input file whose
first 4 KiB have a line that excludes a record of a source. A folder or glob of lists is refused if any file would be left
out. Refusing every input after the option was simpler, but `--exclude list web` is a sound command.

**Test.** `test_no_list_is_passed_over_or_taken_for_data` in `tests/order/test_takedowns.py`.

**Cost.** With `--exclude`, each input file is opened once more. A folder of lists may hold no hidden file.

**Second fix,** after another independent tester (a model) tried the first. A list in S3, or a compressed one, still became
data. The lists' own paths are now compared with the inputs', and every input's start is read and decompressed. Empty hidden
files, such as `.gitkeep`, are allowed.
