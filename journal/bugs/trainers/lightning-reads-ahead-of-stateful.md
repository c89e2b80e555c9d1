# Lightning lost a batch of a stateful loader that was read ahead, and missed loaders behind threads

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model), in the first version of [the new design](../../a-trainers-place.md).

**How it showed.** A resume lost 10 of 60 records beside a loader without a length, or with a subclass that prefetches. A loader that a thread
read, or whose dataset a worker made, started again.

**Cause.** A stateful loader's state was taken on trust, and other loaders were looked for only on the calling thread's stack.

**Fix.** A stateful loader is checked at each epoch's first batch, and no resume within an epoch of unknown length is accepted. The callback also
looks for datasets inside each training loader, and every worker is told who started it.

**Test.** `test_lightning_refuses_a_stateful_loader_that_is_read_ahead` and `test_lightning_refuses_a_hidden_loader_before_its_first_batch`.
