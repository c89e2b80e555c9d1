# One process of several read as the only rank

Severity: wrong answer. Fixed in 0.6.0.

**How it showed.** Under `jax.distributed`, every process got all records. Under Hugging Face's `Trainer`, a refusal advised `rank=0, ranks=1`, after which all ranks trained on the same records.

**Cause.** JAX sets no variable that the package looked at. The advice was meant for Accelerate's own division.

**Fix.** `Batches` asks an initialized JAX for its number of processes. Under Accelerate only an `EpochLoader` reads a dataset, and it refuses the `set_epoch` that the `Trainer` calls.

**Test.** `tests/trainers/test_jax.py`.
