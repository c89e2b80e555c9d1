# Under Lightning, an outage at a resume made the next resume repeat and lose batches

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model). Its script was lost, so the developer (a model) reproduced it from its name.

**How it showed.** The cluster was away when a resumed run called `train_dataloader`. `OnExceptionCheckpoint` replaced the
checkpoint. The next resume began the epoch anew, and ended it by the old count of batches.

**Cause.** Lightning saves the states of the loaders that it has, and not those that it has read and not yet loaded.

**Fix.** From the first call to eshuf until the run starts, Lightning saves the states that it read. If the program fails
before any such call, the checkpoint lacks them. It is then refused, unless it is from between two epochs, or the program
loads a state itself. Lightning's count of batches is not used instead, because the checkpoint does not say how large they
were.

**Test.** `test_lightning_keeps_its_place_through_an_outage_at_a_resume`, and the three tests after it.

**Cost.** A run that changes to an `EpochLoader` within an epoch must give it a state.
