# The trial of packed rows moved the random numbers

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** With a `collate_fn` that drew from NumPy or `random`, a resumed run had the right records, and other masks and weights than an unbroken one.

**Cause.** The trial calls `collate_fn` after the checkpoint's generators are loaded, and put back only PyTorch's generator for the CPU.

**Fix.** It also puts back those of `random`, NumPy and the model's devices. The last is untested, for want of a GPU.

**Test.** `test_a_resume_draws_the_random_numbers_of_an_unbroken_run`.
