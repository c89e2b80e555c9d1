# A run trained on the rest of a document that it had just excluded

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model), who followed the manual.

**How it showed.** A run stopped at the step whose loss had jumped, and excluded that step's documents. The next job began with 1,500 more tokens of the last one.

**Cause.** That rest is the carry, which is a plain list of tokens.

**Fix.** The manifest's last stop has the number of that document, so `Sequences` looks it up among the exclusions, and refuses to read the carry. For a long list it asks the cluster.

**What was not chosen.** To drop the carry in silence would shift every sequence of a run that 0.4.0 began. To refuse when the sequences are made would keep that run from resuming.
So only a read of the carry's own tokens is refused.

**Test.** `test_the_carry_of_an_excluded_document_is_refused`.

**Second fix.** A folder has only the hash of a long list, and took that for a no. It now refuses to read a carry whose source has such a list.
That costs the sound carries of such folders: their sequences must be read from the job, or the carry left out. To store the answer would have changed a folder's bytes.
