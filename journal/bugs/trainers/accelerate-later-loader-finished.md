# Under Accelerate, a later loop was empty after a resume

Severity: wrong answer. Fixed in 0.3.0.

**Found by** random chains of saves and resumes, which the developer (a model) wrote. Five of 1,200 showed it.

**How it showed.** A process went back to a checkpoint, and prepared a loader for a later pass over a finished epoch. That
pass had no batches. Two loaders that train in turn show it in a new process too: after a stop within the first one's
second pass, the other's second pass was empty.

**Cause.** A restored state waited for its loader's next loop, however far the run had come by then.

**Fix.** An empty loop is right only while the run is finding its way back to where it was saved. Once an optimizer has
stepped within a loop, a loader that was restored without a batch left begins anew. That is decided when its loop
begins. To clear it at the step would change the next checkpoint, and a resume from that would repeat the finished pass.

That left two chains, in which all loaders had finished and no step came first. An earlier `load_state` had marked the
later loader as outdated, so the checkpoint hid that two loaders read that epoch. It now keeps its start in checkpoints,
and `load_state` raises its error about unclear states. Of 2,000 chains none is wrong. That error meets 278, all of which
prepare several loaders of one epoch.

**Test.** `test_accelerate_gives_a_later_loader_no_finished_state`, `test_accelerate_resumes_two_loaders_that_train_in_turn` and
`test_accelerate_does_not_guess_between_a_finished_and_a_later_loader`.

**Limit.** [Loaders that were all saved after their last batch](reused-loader-gives-empty-loop.md) still give an empty loop.
