# Sound loops were taken for looks, or for second passes

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model), in the first version of [the new design](../../a-trainers-place.md).

**How it showed.** A resumed loop with one batch left spoiled the next pass, and so did rare snapshots of a stateful loader. An evaluation on the
training epoch was refused, and so was training after a validation had failed under Fabric.

**Cause.** Each rule guessed from too little. `torch.is_grad_enabled()`, for one, is local to a thread, and says nothing of the loop's body.

**Fix.** A loop that reaches the epoch's end uses its state up. Steps since a snapshot count. A second pass is known by its being saved, and
Fabric's errors count only for a loader that trains.

**Test.** `test_a_resumed_loop_that_takes_just_its_last_batch_has_used_its_state`, those before it, and
`test_a_stateful_loader_with_rare_snapshots_goes_on_after_its_resumed_pass`.
