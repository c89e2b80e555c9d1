# `verify` started a thread for each core of the machine

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** Under `taskset` or Slurm with 2 cores, it took the memory of a reader for every core.

**Cause.** It asked for the machine's cores.

**Fix.** It asks for those that it may use.

**Test.** `test_verify_has_no_more_readers_than_it_may_use_cores`.

**Cost.** None.
