# Documents were cut at an EOS within them, though an index knew better

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With `tokens:TYPE:EOS`, 50 chats with an EOS after each turn became 150 records. Dolma's, datatrove's or Megatron's index lay
beside the file.

**Cause.** The listing threw the indexes away.

**Fix.** The index travels with the file, and each reader compares every document's end with it. Comparing only the counts looked
smaller, but it needed a step after each of the four ways of loading, and the client would have had to read all of Dolma's lists. Cutting by the
index is not possible: a shard of this format holds only tokens, so its readers would tear the documents again.

A corpus in a store that one cannot write to may have a stray EOS, and a run on it must be able to go on. That takes the option `:unchecked`.

A second tester (a model) found that compressed files did not find their lists, and that the option, which at first dropped the indexes, also hid Megatron's second sets.

**Test.** `test_a_document_with_an_eos_within_it_is_not_torn` and its neighbours in `tests/tokens/test_token_indexes.py`.

**Cost.** The indexes are read. A file of Dolma's is no longer split among threads, since its list is compressed.
