# A shell's glob of several levels read a file twice

**Found by** an independent tester (a model).

**How it showed.** With `latest -> v2`, an unquoted `corpus/*/*.jsonl` gave every record of `v2` twice. So did a
compressed copy under such a glob, and a shell's `**`, which names folders and also their files.

**Cause.** Inputs were checked together only if they were all that one folder shows. eshuf never sees the glob.

**Fix.** All local inputs that a shell could have made are checked together, and one file under two names is refused. So
is a folder whose files are all named too. The same path may still be given twice, and a quoted glob is checked alone.

**Test.** `test_a_shells_deeper_glob_reaches_no_file_twice` and the two tests after it in `tests/local/test_listing.py`.

**Cost.** To read a file under two names on purpose, one of them must be a quoted glob.
