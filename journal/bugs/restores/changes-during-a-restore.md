# A half-finished restore was open to every change

Severity: loss. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A load during an interrupted restore made a second dataset of one name, so a job on a pattern had
each record twice. A cancelled job came back into the queue and held up all large jobs. The healer deleted the blocks of
a part that was not restored yet.
A backup that was taken meanwhile looked whole.

**Cause.** Nothing was shut while the catalog was partial.

**Fix.** Every transaction on the catalog, whoever makes it, is on condition that no restore is under way, and requests
that change something get a 503. The healer's deletions have the same condition. The restore shuts the catalog before it
checks for the last time that it is empty, and refuses to go on if etcd was emptied between two of its steps, since the
watermarks alone would have had everything deleted.

**Test.** `test_nothing_changes_during_a_restore_which_can_be_repeated` in `tests/faults/test_restore.py`, and
`NoWriterChangesTheCatalogDuringARestore`.

**Cost.** One more read for each request that may change something, and one more for each transaction that loses a race.
An interrupted restore keeps the cluster shut until it is run again.
