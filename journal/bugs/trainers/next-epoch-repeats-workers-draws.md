# After a resume, the next epoch repeated the loader workers' random draws

Severity: wrong answer. Fixed in 0.4.0.

**Found by** an independent tester (a model).

**How it showed.** If the model drew nothing from the CPU's generator, the workers of the next epoch made the same masks and crops as those
of the resumed loop.

**Cause.** A resumed loop takes its workers' seed from a copy of the generator, so that dropout goes on as in an unbroken run. The next loop
drew the same number.

**Fix.** The seed is a hash of that number, the epoch's digest and the loop's start.

**Test.** `test_workers_of_the_next_epoch_draw_other_numbers_than_those_of_a_resumed_loop`.
