# A job gave way every 10 s beside one full disk

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With one full disk of three, a job was admitted, shuffled everything and gave way, again and again.
The hundredth time it failed.

**Cause.** Admission asked for room for the epoch's copies, and its document needs one machine more.

**Fix.** A job stays queued until enough machines have room for its document, and says so.

**Test.** `JobsEnd.AJobWaitsInLineWhileItsDocumentHasNoRoom`.

**Cost.** None. The document's size is an estimate.
