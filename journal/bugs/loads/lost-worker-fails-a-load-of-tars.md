# One lost worker failed a load of tars as a cache

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A worker was lost while WebDataset was loaded with `--cache`, and the command failed two minutes later.

**Cause.** The lists of the samples' keys have as many copies as the blocks, which is one in a cache. Lost blocks were read again, but the client had forgotten the lists.

**Fix.** The client keeps each list until the load ends, and stores it again if no holder can give it.

**Cost.** Up to 64 MiB of memory, and a scratch file for the rest.

**Test.** `test_a_load_of_tars_outlives_a_worker`. It does not reach the scratch file.
