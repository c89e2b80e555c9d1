# `locate` named the wrong documents after a change in mid-epoch

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model), who followed the manual.

**How it showed.** With a carry of 1,900 tokens, the command named one document for a batch that had six others. A takedown from that list kept the bad ones.

**Cause.** A batch's numbers count the carry, which only the trainer has. Python subtracted it, and the command could not.

**Fix.** `--carry N`, which is required for a job that goes on after a stop. The cluster cannot work it out, since a position counts whole documents.

**Test.** `test_locate_needs_the_carry_and_names_the_documents_of_a_batch`.

**Cost.** A flag, which runs without a carry must give as 0, and one more request for the manifest.
