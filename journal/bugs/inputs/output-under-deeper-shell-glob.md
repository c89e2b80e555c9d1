# A shell's `data/*/*.jsonl` took in earlier outputs

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A loop that wrote to `data/epoch-N` gave 100, 200 and 400 records. `corpus/*` over `latest -> v2`
doubled its records too.

**Cause.** Only `FOLDER/*` was recognised as a shell's glob, and only outputs were looked for in it.

**Fix.** All of an output's shards, named one by one beside another file, are refused. `FOLDER/*/` counts like
`FOLDER/*`, and both are checked for files that they reach twice. Refusing by where the new output goes was dropped: it
would refuse `shuffle out new.jsonl -o out2`.

**Since then.** [One rule](../../one-set.md) has replaced this check, with its cost and its gaps. Its tests are in `tests/local/test_one_set.py`.

**Cost.** `out/shard-* new.jsonl` must become `out new.jsonl`.

**What remains.** A shell's deeper glob that matches only some shards looks like names given on purpose, which must stay allowed.
[Links and compressed copies](link-under-deeper-shell-glob.md) are now refused.
