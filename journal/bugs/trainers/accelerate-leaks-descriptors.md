# Under Accelerate, a run ran out of descriptors at epoch 254

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With a new loader for each epoch, as the manual advises, and 1,024 descriptors: "Too many open files".

**Cause.** Accelerate keeps every loader, and each dataset had four pieces of shared memory, with a descriptor each.

**Fix.** Seven datasets share one piece. My first try had larger pieces, which hung ranks that were forked: PyTorch copies over 32 kB with OpenMP.

**Test.** `test_a_new_loader_for_each_epoch_keeps_few_descriptors` in `tests/trainers/test_plain_use.py`.

**Cost.** A pickle of the dataset copies the piece.

**Limits.** 1,024 descriptors still last for only about 7,000 epochs.
