# Indexes and containers were shuffled as tokens

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model), and for containers an independent tester (a model).

**How it showed.** With `fixed:BYTES:drop-remainder`, datatrove's indexes, Dolma's lists, Lit-GPT's header, and zip,
pickle, LZ4 or zlib data became rows of tokens.

**Cause.** Any bytes pass for tokens. Naming the format turned off the check of names, and magic numbers under six bytes
were not looked for.

**Fix.** For `fixed`, a file is refused if its name is a container's, or an index's or note's while other files' are
not. Magic numbers of four bytes count if none is zero.

**Test.** `test_only_tokens_become_rows_of_tokens` in `tests/cluster/test_binary_inputs.py`.

**Cost.** A file whose first two tokens spell such a number is refused.

**What remains.** A header or an index that neither a name nor a magic number shows cannot be told from tokens.
That every byte belongs to a row is the format's rule, so the manual states it, and `tests/local/test_bundles.py` holds it.
