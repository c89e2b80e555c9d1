# WebDataset keys were confirmed with too few copies

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After a machine was lost during a load, the blobs with the samples' keys had two copies. After three
were replaced they had none, and the load still succeeded.

**Cause.** Neither the client's repairs nor the coordinator's count looked at anything but blocks.

**Fix.** Both now take all blobs of the part. If every copy of some keys is lost, the load fails and says so.

**Test.** `test_a_load_restores_the_copies_of_its_keys`.

**Cost.** None.
