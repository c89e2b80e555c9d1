# A job committed with one copy on a cache whose root was withdrawn

**Found by** an independent tester (a model), from reading.

**How it showed.** Until its spares were made, one lost disk could leave the epoch unreadable for as long as the root was withdrawn.

**Cause.** The rule for commits took every cache's source to stand in for the epoch.

**Fix.** Such a cache counts like files that were left in place, so the epoch gets its spares first.

**Test.** `test_so_does_a_cache_whose_root_is_withdrawn`.

**Cost.** One read of the team's record at each commit on a team's cache.

**Still open.** An epoch of `--no-spare` still has one copy, since its number of copies is fixed at its submission. `tests/open/test_open_caches.py` is expected to fail.
