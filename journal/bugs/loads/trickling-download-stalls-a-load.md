# One download that trickled stalled a load

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** One answer of the store came at 1 kB/s, and the load stood still without a word. Any new request would have been served at once.

**Cause.** Only silence ended a download, and every byte renewed the patience.

**Fix.** A reader of an object counts the time for which it waits for bytes. If 10 s of that bring less than 1 MB/s, it asks for the rest on a new connection. That uses up no attempt, so a slow link never fails by it.
A comparison with other downloads was not built: a process may have only one, and a needless new request costs little.

**Cost.** On a slow link, a new connection after 10 s, 20 s more, and so on up to every 11 minutes.

**Test.** `test_a_load_goes_round_a_download_that_trickles`.
