# A run died when its epoch expired

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** With `expire_after_seconds`, or after `eshuf rm`, a loop raised `NotFoundError` in mid-epoch.

**Cause.** `epochs` let a reader have its epoch shuffled again only under `keep_last`.

**Fix.** Every epoch of `epochs` is opened that way.

**Test.** `test_a_removed_epoch_is_shuffled_again_without_keep_last`.

**Cost.** The reader waits for the shuffle. With a read-only token it still raises an error.
