# A reply about thousands of runs aborted a worker

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A worker aborted when a relay asked for 5,000 parts of runs.

**Cause.** The reply had an offset for each part, and passed the size that a frame's header may have.

**Fix.** [Seats](../../seats.md) took the place of relays, so the reply is gone. A pull also no longer copies the list of
parts, and remembers only its first 128 pieces.

**Test.** `KeptRunTest.ManyPartsShareAFewFiles` pulls from 200 parts.

**Cost.** One more read of two marks for each later part.
