# One worker's hung disk stopped loads that workers read

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** One disk of five hung. `dataset add --in-place` of a file on a sound disk neither ended nor failed.

**Cause.** The worker went on sending empty steps, and the client took each for life. See [the same in exports](../outputs/hung-disk-stops-exports.md).

**Fix.** A grant leaves out a worker that is stuck, or marks it if the copies cannot do without it. The client asks no such worker to
read, and takes back a unit that stands still at one.

**Test.** `test_a_load_in_place_leaves_a_worker_whose_disk_hangs` in `tests/faults/test_stuck_workers.py`.

**Cost.** One more field in the grant. A load that is under way learns of the disk at its next renewal, within 30 s.

Always leaving such workers out of the grant would not do: three machines with one very slow disk could then not load.
