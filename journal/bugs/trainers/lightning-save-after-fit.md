# Under Lightning, a checkpoint from after `fit` could lose the place

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** After `validate` the checkpoint was refused. After a look at the training loader, the resume repeated
60 records.

**Cause.** `validate` makes Lightning drop the training loaders, and a loop outside `fit` moves their positions.

**Fix.** The states are kept when `fit` ends, and saved for as long as Lightning's counters stay the same. It costs one
`state_dict` call for each loader.

**Test.** `test_lightning_keeps_its_place_after_fit`.
