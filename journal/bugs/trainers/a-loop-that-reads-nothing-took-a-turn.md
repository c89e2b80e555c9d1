# A loop that read nothing took a turn among the ranks

Severity: failure. Fixed in 0.6.0.

**Found by** the generated test, once in many runs.

**How it showed.** Two sound ranks were refused, with an error that named the loops of two different runs.

**Cause.** There were two. The test let rank 1 overwrite a checkpoint that rank 0 had yet to load. So one rank resumed after the last batch of a pass, and the other at the start
of the next. Those are the same place in the data. But the first made an empty loop, which was counted, so all later loops of the two were compared with the wrong ones.

**Fix.** A loop that resumes a spent pass takes no turn. It only compares its start with a rank that reads the same epoch at that turn. Each stage of the test saves to a path of its own.

Threads had counters too, one for each length of epoch. They refused two datasets of one length whose threads raced, and missed ranks that read epochs of different lengths.

| option for threads | outcome |
|---|---|
| The n-th loop of each length, and a list of the epochs that were opened | The old way, wrong in both directions. |
| One counter | It refuses racing threads. |
| Compare when the process ends | The model has trained by then, and the store may be gone. |
| **Compare sets of begun loops** | Chosen. A rank that is ahead has a superset, however far ahead it is. Only racing threads make the sets differ both ways, and only for a moment. |

**Test.** `test_a_rank_may_resume_at_an_epochs_end_and_another_at_the_next_ones_start` and the two before it, in `tests/trainers/test_ranks_agree.py`.
