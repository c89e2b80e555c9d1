# Under Lightning, a resume skipped batches whose gradients were only accumulated

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model). Its script was lost, so the developer (a model) reproduced it from its name.

**How it showed.** `max_time` or an error ended a run between two optimizer steps. The batches since the last step never
reached the weights.

**Cause.** A batch counted as trained on once `training_step` had returned, but no checkpoint holds gradients.

**Fix.** The state says where the first batch since the last step began, and a resume goes back there. Random chains of
faults showed two more mistakes. With a loader that cycles, a resume could begin the epoch anew, because only the first
loader's state was looked at. Beside a loader without a length, Lightning reads one batch ahead, and that resume is now
refused.

0.2.0 did not save where its last batch began, so one that was only fetched was lost. That place is now taken from the
present batch size, which is right unless the size has changed.

**Test.** `test_lightning_trains_again_on_what_it_had_only_accumulated`, whose weights count the steps on each record,
`test_lightning_does_not_resume_a_loader_that_it_read_ahead` and
`test_lightning_trains_on_the_batch_that_0_2_0_had_only_fetched`.

**Cost.** Earlier checkpoints do not say where the last step was, so they still skip accumulated batches.
