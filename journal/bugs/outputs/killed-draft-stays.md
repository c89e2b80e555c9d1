# A killed draft stayed if its folder was made before the repeat

Severity: minor. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** After `kill -9` and `mkdir out`, the repeat left the first draft beside the folder.

**Cause.** Drafts lie inside a folder that exists and beside one that does not, and a writer looked only where its own
was.

**Fix.** The writer that publishes looks in both places.

**Test.** `test_a_killed_draft_is_removed_also_if_the_folder_was_made_since`.

**Cost.** One more listing.
