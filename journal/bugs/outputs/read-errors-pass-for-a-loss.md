# Read errors passed for a loss

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Both holders of an epoch that could not be rebuilt gave I/O errors for 15 s. `cat` failed within 4 s with "records of this epoch are lost", though nothing was.

**Cause.** [An earlier fix](reader-told-of-a-loss-too-soon.md) took any answer of a holder for a denial, also one that listed the segment or its folder as unreadable.

**Fix.** Such an answer is no denial, and nor is one from a disk that fails its test.

**Test.** `test_a_reader_waits_for_holders_that_cannot_read_for_a_while`.

**Cost.** If the errors last, a reader fails only when its patience ends.
