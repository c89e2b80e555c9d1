# After a restore, a drain released the only copies of newer data

Severity: loss. Fixed in 0.5.0.

**Found by** a review of the journal's own limits (by a model).

**How it showed.** `drain --wait` returned, though its workers held datasets that only a later backup knew.

**Cause.** A drain moved only what the metadata lists.

**Fix.** Orphans are copied off draining workers [like the blocks of a running load](notice-moves-nothing-of-a-load.md), and the
drain waits for that. After a later restore, the usual search finds them.

**Tests.** `test_a_drain_saves_what_only_a_later_backup_knows`.

**Cost.** Orphaned caches and epochs without spares get the usual number of copies of what is moved. If that does not fit, the
drain waits until `eshuf orphans --remove`.

**What else was tried or weighed.** Only waiting while orphans exist would save nothing from a notice.
