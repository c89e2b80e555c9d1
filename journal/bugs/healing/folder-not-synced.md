# A worker's folder was not synced into its parent

Severity: loss. Fixed in 0.3.0.

**Found by** an independent audit (by a model), by reading.

**How it showed.** After a power loss soon after the first start, the folder could vanish with its confirmed blobs, on a
file system that does not order such changes.

**Cause.** Only what is inside the folder was synced.

**Fix.** Each folder that the launcher makes is synced into its parent.

**Test.** `test_a_new_folder_is_synced_into_its_parent`.

**Cost.** A few syncs at the first start.
