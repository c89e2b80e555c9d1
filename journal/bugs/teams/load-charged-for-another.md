# A load is charged for a killed load of its part

Severity: failure. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** A load of 30 MB was charged 179 and refused, when the other had used another coordinator.

**Cause.** The workers' count is by part, and since the fix for clients that report nothing it is charged in full.

**Fix.** A load's pass names its incarnation, and each worker adds up what it has stored for that. A load counts for the lesser of this sum and its part's blocks on the disk.
So the coordinator no longer needs a first count to subtract, nor a guess at whether the load is alone.

**Test.** `test_a_load_that_fits_outlasts_a_killed_one_of_its_part`. It had passed whatever was charged, because its records compressed and it ended before the next count.

**Cost.** A worker that restarts, or has seen 16,384 loads, forgets its sums. A client that reports too little can then store as much again before it is refused.

**What else was weighed.** Subtracting what the other loads have reported would miss the last seconds of one that is killed.
