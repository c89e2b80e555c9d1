# A load from a pipe got its lost copies back only at its end

Severity: failure. Fixed in 0.5.0.

**Found by** a review of [the fix for notices](../drains/notice-moves-nothing-of-a-load.md) (by a model).

**How it showed.** The three holders of a block died one after another, and a long load failed, however much time lay between the deaths.

**Cause.** The healer copies what documents list, and the client mended only before its seal.

**Fix.** A client whose input can be read only once renews its grant every 4 s, and replaces a holder that two grants in a row lack.

**Tests.** `test_a_load_from_a_pipe_gets_its_lost_copies_back_while_it_runs` and `LoadCopies.APipeOutlastsTheDeathOfEachHolderInTurn`.

**Cost.** Such a load renews every 4 s, not every 30 s. A worker that is away for over about 10 s has its blocks copied. Files are still read again at the end.

**What else was weighed.** The healer would have to list the load's blocks on every worker, and cannot tell a block that lacks copies from one that is still being sent.
