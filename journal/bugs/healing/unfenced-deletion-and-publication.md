# A woken coordinator could undo a newer epoch

Severity: loss. Fixed in 0.3.0.

**Found by** an independent audit (by a model), by reading.

**How it showed.** The segments of a job that gave way were deleted without a permit, and an epoch that was shuffled
again was published over whatever document the job had by then.

**Cause.** Both paths were older than the permits and the fence.

**Fix.** Workers delete a live owner's blobs only through the healer's gate. A new document replaces only the very one
that was found lost, by compare-and-swap.

**Test.** `Healing.ADeletionThatComesLateTakesNoCopyThatIsNeededAgain` for the gate, and the simulator's watch on every
deletion. `LateRebuild.DoesNotReplaceANewerDocument` for the publication.

**Cost.** The space of a job that gave way returns a few seconds later.
