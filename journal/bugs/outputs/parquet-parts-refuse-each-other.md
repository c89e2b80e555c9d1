# Parts of a Parquet export refused each other

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After one slow request, a part failed with "not empty" or NoSuchKey.

**Cause.** It looked for the claim before it listed the folder, so it could miss the claim and see the shards. And it
did not try again when another part finished the folder and removed the notes.

**Fix.** It lists first. A file that vanishes while it is read counts as missing, and clients try again by the
coordinator's rule.

**Test.** `test_a_part_may_be_overtaken_by_another`.

**Cost.** None.
