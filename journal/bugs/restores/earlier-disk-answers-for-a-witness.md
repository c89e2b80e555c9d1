# A worker's earlier disk passed for the replacement of its later one

Severity: leak. Fixed in 0.5.0.

**Found by** an independent tester (a model), in [an earlier fix](new-worker-answers-for-a-witness.md).

**How it showed.** A worker got a second disk, which alone recorded a revocation. During the restore, the worker ran on its first disk again. The restore did not wait, and the token worked.

**Cause.** Any namesake that a list of witnesses lacked counted as a successor. The lists have no order, so an earlier disk looks just like a later one.

**Fix.** Only a namesake whose disk has no list stands in for an absent worker. Otherwise the refusal asks for that worker "on its other disk".

**Not taken.** Lists could name the disks that were replaced, which would avoid the cost. That changes what is stored, and needs a rule for when to forget them.

**Test.** `test_a_workers_earlier_disk_does_not_speak_for_its_later_one`.

**Cost.** If a disk was replaced while another machine was off, and that machine returns only for the restore, its old list makes the restore need `--machines`.
