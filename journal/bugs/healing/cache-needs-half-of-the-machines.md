# After two losses of three, an epoch of a cache could not be read

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** Two of three racks or machines were lost. The cache's blocks were read again, but `cat` gave up after 120 s with "only 2 of 3 machines could store" a document. Draining the lost workers mended it.

**Cause.** A dataset's new document needs all its copies unless half of the machines are up. Only an epoch's document was excused while readers wait.

**Fix.** A cache's document is excused too, but then most coordinators must have mirrored it first.

**Test.** `RebuildRoom.OneMachineOfThreeRebuildsAnEpochOfACache`.
