# Accelerate divided a wrapped read again after a process's first loops

Severity: wrong answer. Fixed in 0.6.0.

**Found by** a review of the project's own records (by a model).

**How it showed.** The records of all ranks but one were lost. A spawned loader worker was never checked.

**Cause.** Accelerate's list of loaders also has loops that were left, so it counted only at first.

**Fix.** The call stack shows whether one of Accelerate's loaders is reading, and a spawned worker is told what its parent saw. Only a wrapper's own thread still goes by the list. Batches for several ranks that a spawned worker makes itself are refused if Accelerate is imported.

**Test.** `test_accelerate_never_divides_a_wrapped_read_again`.
