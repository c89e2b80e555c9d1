# A damaged disk that turned read-only stopped reads and jobs

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With two good copies live, epochs could not be read and jobs failed.

**Cause.** The worker could not drop its damaged copy, and answered with EROFS. Readers took that for a refused pass,
and asked no other holder.

**Fix.** A copy that cannot be dropped is set aside, and the answer is that it is damaged.

**Test.** `Losses.ADamagedCopyThatCannotBeDroppedIsPassedOver`.

**Cost.** None.
