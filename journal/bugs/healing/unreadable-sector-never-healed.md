# An unreadable sector was never healed

Severity: loss. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A block that gave EIO stayed so, and `health` passed.

**Cause.** Only a wrong checksum counted as damage.

**Fix.** A blob that cannot be read, whatever the error, is set aside and no longer counts. See
[good-copies.md](../../good-copies.md).

**Test.** `Losses.ACopyThatCannotBeReadIsMadeAgain`, and the planted bug `unreadable-blobs-dropped`.

**Cost.** Each survey reads the end of each blob.
