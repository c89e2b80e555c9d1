# A look at one batch moved a training loop's state

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A Lightning callback logged `next(iter(trainer.train_dataloader))`. After a resume, 40 of 200 records
were lost and 40 repeated. A program without Lightning that looked and then saved had the same fault.

**Cause.** All loops over a loader share one position, so the look used up the loaded state, or was what the state described.

**Fix.** Under Lightning, only its own loop has the loader's position. Elsewhere nothing says which loop trains: a look may
be kept open, and a training loop may be left early. So a loop raises an error if it goes on after the state of another was saved.

**Test.** `test_a_look_at_a_batch_leaves_lightnings_place_alone` and
`test_a_state_that_describes_a_look_within_a_loop_is_reported`.

**Cost.** A program that takes turns between two loops of one loader, and saves, needs a second loader. The error comes
after the misleading state was saved.
