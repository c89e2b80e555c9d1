# A load that ends in its last step keeps its name

Severity: minor. Open.

**Found by** an independent audit (by a model).

**How it shows.** The dataset stays listed as uploading, and its blocks stay on the disks, until the load is repeated or `dataset rm` is run.

**Cause.** The last step stores the list of blocks on workers, and then records it in etcd. An upload that has such a list is never given up.

**Why it is not fixed.** A load that was confirmed, and that etcd forgot in a rollback, leaves the very same state. Freeing one would delete the
other's confirmed data ([reclaiming.md](../../reclaiming.md)). While many machines are silent, nobody can tell whether a list exists.

A mark on the workers, written between the record and the answer, would tell most of these apart. It was weighed and not built: it is a new stored format, no earlier dataset has it, and a dataset whose
client died before the mark can already have epochs. So it would trade a few blocks that `dataset rm` frees for a risk of loss.

**Test.** `OpenBug.ALoadThatEndsInItsLastStepFreesItsName` in `sim/loading_test.cc` is expected to fail.
