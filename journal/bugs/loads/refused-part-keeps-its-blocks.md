# A refused part's blocks stay while another part loads

Severity: minor. Open.

**Found by** an independent tester (a model).

**How it shows.** A quota refuses one part of a dataset. Its blocks no longer count, but stay on the disks until no part of that dataset is loading.

**Cause.** Nothing lists a running load's blocks, so the healer deletes no stray of an upload that has any load. A permit to delete also covers the whole upload, and each new block revokes it.

**A possible fix.** Permits and the listing of strays could go by part. That changes the rule which keeps needed copies from being deleted, and has not been tried.

**Test.** `test_a_refused_parts_blocks_go_while_another_part_loads` is expected to fail.
