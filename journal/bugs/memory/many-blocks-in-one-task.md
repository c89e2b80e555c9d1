# A task listed too many blocks

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** 15,000 tiny blocks took a worker of 32 MB past its memory, and 30,000 hung a job. 700 in-place CSV
files with a wide header failed every job with "add the dataset again".

**Cause.** Tasks were sized by their records alone. The list of their blocks lies on the heap, and repeats an in-place
dataset's header for each.

**Fix.** A task's list takes at most a 256th of the worker's memory. Reports on a mixture's blocks are kept serialized.

**Test.** `test_very_many_small_blocks_stay_within_a_workers_memory` and
`test_many_blocks_with_a_wide_header_can_be_left_in_place`.

**Cost.** More tasks for jobs of tiny blocks.
