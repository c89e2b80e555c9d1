# Other bytes under a blob's name counted as a copy

Severity: loss. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** Such a blob stopped a rebuild, and could get the true one deleted.

**Cause.** Copies were counted by name.

**Fix.** A copy counts by name, size and CRC. See [good-copies.md](../../good-copies.md).

**Test.** `Losses.OtherBytesUnderABlobsNameAreNoCopy`, and the planted bug `copies-counted-by-name`.

**Cost.** Each survey reads the end of each blob.
