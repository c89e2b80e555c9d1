# Other bytes under a document's name let the healer delete the blocks that it lists

Severity: loss. Fixed in 0.3.0.

**Found by** the simulator, in 1 of 5,000 seeds with a rollback.

**How it showed.** etcd was rolled back to before a part was recorded, and some workers had other, sound documents
under the names of those that list the part. The healer deleted a copy of a block of the confirmed dataset. It was not
shown on real processes.

**Cause.** A stray is spared if any document on the workers lists it. Once one document was spared, every other of the
same name was skipped.

**Fix.** Each of them is read.

**Test.** The simulator's watch on every deletion. That seed passes with the fix; no scripted test has this case.
