# One read-only disk of three stopped all documents

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Of four machines one was lost and another's disk turned read-only. No rebuilt segment could be
listed, so an epoch was unreadable, and jobs failed.

**Cause.** The worker was live, so it counted as a machine that must take a copy of each document.

**Fix.** A heartbeat says when the disk's test fails, and such a machine counts like a silent one for whatever is
written.

**Test.** `Losses.AMachineThatCannotWriteIsNoWorseThanALostOne`.

**Cost.** None. The disk is tested every 10 s, and writes wait until then.

**What failed.** I first let a document settle for the writable machines whenever half of all were heard. The simulator
found one saved on a single machine of three.
