# Training and test splits were mixed

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A folder with `train.jsonl` and `test.jsonl` was shuffled as one.

**Cause.** Only Parquet was checked, and only for a few names.

**Fix.** A folder in which the `datasets` library would see a training split and another is refused in every format. See
[parts-and-splits.md](../../parts-and-splits.md).

**Test.** `tests/local/test_splits.py`.

**Cost.** To mix splits, add `--several-sets`. At first only folders were checked, so a shell's `corpus/*` still mixed them. Now they fall under
[the one rule](../../one-set.md).
