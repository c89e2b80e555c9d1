# Under Accelerate, a loader resumed from another loader's position

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With a second loader on the same epoch, a resume repeated or skipped batches. Another epoch's state
was accepted.

**Cause.** An idle loader took the newest state with its manifest, among all loaders of the process.

**Fix.** Only the Accelerator's own loaders count, and only in `save_state` and `load_state`. If none is missing, each
keeps its own state.

**Test.** `test_accelerate_gives_a_loader_its_own_position`,
`test_accelerate_does_not_guess_between_two_loaders_of_one_epoch` and
`test_another_epochs_state_is_refused_under_accelerate`.

**Cost.** If loaders are missing and two prepared ones read one epoch, the resume may be refused. It reads Accelerate's
private list of loaders.
