# A resume changed dropout

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** With PyTorch's random state restored, the resumed steps had other random numbers.

**Cause.** Beginning a loop draws a seed for the workers, and the unbroken run began no loop there.

**Fix.** The seed comes from a copy of the generator. Only a loop from the epoch's start moves the generator itself.

**Test.** `test_a_resume_leaves_the_random_numbers_alone`.

**Cost.** With persistent workers, later loops now draw one number too.
