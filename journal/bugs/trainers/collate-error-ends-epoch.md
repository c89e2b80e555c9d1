# An error in `collate_fn` ended the epoch

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A trainer caught the error and called `next` again. The loop ended normally after 4 of 19 batches.

**Cause.** The loop was a generator, and a generator that has raised is finished. The dataset's iterator had the same
fault after a failed read.

**Fix.** A loop is an object that asks for each batch by its position and knows how many it owes. It passes over a batch
whose `collate_fn` failed, and tries again after any other error. The dataset's own iterator keeps raising.

**Test.** `test_any_sequence_of_calls_follows_the_model`, `test_a_failed_read_is_tried_again_and_never_ends_a_loop` and
`test_a_stop_iteration_in_collate_does_not_end_a_loop`.

**Cost.** `dataset.state_dict()` is refused once an `EpochLoader` has read the dataset.

Fabric wraps every loader in a generator of its own, which [still ends after an error](fabric-wrapper-ends-loop.md).
