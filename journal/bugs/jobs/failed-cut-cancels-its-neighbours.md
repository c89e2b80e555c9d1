# A failed cut held up a worker's event loop

Severity: minor. Fixed in 0.4.0.

**Found by** the simulator: seed 313 at `0069f54a`.

**Cause.** A worker finds the shards' bounds in several segments at once. When one of those failed, the others were cancelled, and cancelling waits for the disk.

**Fix.** All run to their end, and the failure is thrown then.
