# A preview after a numbered pass is still saved in two cases

Severity: wrong answer. Fixed in 0.6.0.

**Found by** an independent tester (a model), in [the second fix](preview-takes-the-place.md). It is open.

**How it shows.** A run calls `set_epoch(0)`, trains on ten batches, previews two and saves. If it has kept the preview's iterator, or called `set_epoch(0)` again for the preview, the resume repeats eight batches without an error.

**Cause.** The refusal needs a loop that was left, and that had no `set_epoch` of its own.

**What was tried.** Both conditions were dropped. That ended the expected failure, but it refused sound programs that make the same calls, and that resume exactly:

| case | the sound program | its test |
|---|---|---|
| The iterator is kept | One that trains after a preview or an evaluation in that pass, and saves at every step | The end of `test_a_preview_after_a_longer_loop_of_a_numbered_pass_is_not_saved` |
| `set_epoch` is repeated | One that gives each pass the same number, and saves when it stops within one | `test_a_shorter_pass_after_a_longer_one_is_saved` |

A refused save would lose their weights, so the change was not kept. The manual names both exceptions.

**Test.** `test_a_preview_after_a_longer_loop_of_a_numbered_pass_is_never_saved`, which is expected to fail.

**Closed** when [loaders lost their place](../../a-stated-place.md).
