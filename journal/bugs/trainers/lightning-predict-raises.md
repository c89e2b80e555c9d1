# `Trainer.predict` raised on an `EpochLoader`

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** It raised a `MisconfigurationException`.

**Cause.** Lightning makes the loader anew, and passes it `batch_size=None`, which the loader gave a second time.

**Fix.** That value is accepted. With that alone, a tester (a model) found that `predict` began at 0 in spite of a loaded state, so the new loader takes that over. At first it took the last state
of any loader of its dataset, as another tester (a model) showed.

**Test.** `test_lightning_predicts_on_each_record_once` in `tests/trainers/test_plain_use.py`.

**Cost.** Nothing.
