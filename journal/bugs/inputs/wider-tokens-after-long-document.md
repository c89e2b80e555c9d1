# Tokens of 32 bits passed as two of 16 after a long first document

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** With `tokens:uint16:0`, a file of uint32 whose first document had 17,000 tokens turned 200 documents into 116,300.

**Cause.** The refusal needed an EOS within the first 64 KiB.

**Fix.** With the EOS 0, 2,048 documents nearly in a row that look like pieces of wider tokens are refused, anywhere in a file.
I first counted only pieces of one token, which a second tester (a model) got past with ids above 65,535. Refusing whatever looks wider
would be wrong: in a list of numbers every other token is a comma, whose id is 11 for GPT-2, and that looks just like an upper half.

**Test.** `test_wider_tokens_are_refused_wherever_they_begin`.

**Cost.** A list of 2,048 single words, each a document with the EOS 0, is refused. It has the same bytes as a file of uint32.
