# llm.c's files lost their last document

Severity: failure. Fixed in 0.5.0.

**Found by** the project's own records.

**How it showed.** They loaded only with `:drop-remainder`, which left out what followed each file's last EOS.

**Cause.** llm.c puts EOS before each document, and a record must end with it.

**Fix.** That rest is given an EOS, as a last line is given its LF, if the header is llm.c's, its count of tokens is right, and the id is that tokenizer's. A reader that began
within the file looks at the header once it meets such an end. Only files that were refused are read differently, so no seed's order changes. For that reason the first EOS stays
a record by itself. The two parts of a document that spans files are not joined: files may be given in any order or in different parts, and llm.c's own loader does not join them.

A tester found that recipes, which dropped every file's remainder if any load did, now had to say for which files they do not.

**Test.** `tests/tokens/test_llmc.py`. The earlier open test asked this of `:drop-remainder`, whose records must stay as released.
