# Lightning's finders sent a resume back to epoch 0

Severity: wrong answer. Fixed in 0.3.0.

**Found by** the developer (a model), from an earlier report.

**How it showed.** With the callback `LearningRateFinder` or `BatchSizeFinder`, `fit(ckpt_path=...)` kept the weights, and
trained again from the first batch of epoch 0. It does so with any loader. `Tuner.lr_find` before `fit` was right.

**Cause.** A finder runs after Lightning has read the checkpoint and before it restores the loops. It ends by restoring a
checkpoint of its own, which drops the other.

**Fix.** When a finder sets up an `EpochLoader`, the pending checkpoint is noted, and put back after the finder's restore.

**What failed.** A refusal. After `BatchSizeFinder`, the error made `OnExceptionCheckpoint` replace the good checkpoint
with one from step 0.

**Test.** `test_lightning_resumes_beside_a_finder`.

**Cost.** It uses more of Lightning's private attributes. The search still runs at each resume, and the saved optimizer's
learning rate replaces the one that it finds.
