# One input reached the same file twice

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** `latest -> v2` inside a folder, or `a.jsonl` beside `a.jsonl.gz`, gave every record twice.

**Cause.** Files were told apart by their paths alone.

**Fix.** After metadata is left out, an input is refused if two of its files have one inode, or one name but for a
suffix of compression. Only files of equal size and time need a second `stat`. For several inputs, see
[link-under-deeper-shell-glob](link-under-deeper-shell-glob.md).

**Since then.** [One rule](../../one-set.md) has replaced this check, with its cost and its gaps. Its tests are in `tests/local/test_one_set.py`.

**Cost.** Equal files that a tool has hard-linked to save space are refused too.
