# A shell's glob of several levels read a file twice

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With `latest -> v2`, an unquoted `corpus/*/*.jsonl` gave every record of `v2` twice. So did a
compressed copy under such a glob, and a shell's `**`, which names folders and also their files.

**Cause.** Inputs were checked together only if they were all that one folder shows. eshuf never sees the glob.

**Fix.** All local inputs that a shell could have made are checked together, and one file under two names is refused. So
is a folder whose files are all named too. The same path may still be given twice, and a quoted glob is checked alone.

**Since then.** [One rule](../../one-set.md) has replaced this check, with its cost and its gaps. Its tests are in `tests/local/test_one_set.py`.

**Cost.** To read a file under two names on purpose, one of them must be a quoted glob.
