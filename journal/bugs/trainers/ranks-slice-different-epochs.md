# Ranks with seeds of their own each sliced another order

Severity: wrong answer. Fixed in 0.4.0.

**Found by** an independent tester (a model).

**How it showed.** Four ranks added their rank to the seed, as trainers often do. 1,271 of 4,000 records were never read. Ranks
that matched a pattern before their process group existed, while a dataset was added, did the same.

**Cause.** A rank takes its slice on trust that the others have the same epoch.

**Fix.** The n-th epoch of a dataset must be the same for all ranks. They compare through the group's store, where the first
writes and the others read, so none waits. Ranks without a process group cannot compare, so they may not divide the epoch of a
pattern that they have matched themselves.

**Second fix.** The ranks first compared when they made a dataset. Another tester (a model) showed that this missed a state that only one rank
loads, other batch sizes, one rank number on two hosts, and copies of different sizes, and that it refused a rank that alone made a loader to print
its length. Now loops compare, from their second batch on, and folders at one path count as one dataset. A rule that all ranks must finish the same loops,
whatever their datasets, caught copies at different paths too. It was taken back, since it ended sound runs late: one rank may leave a validation early.

**Options that were dropped.**

- A collective hangs if one rank looks at a batch alone.
- Comparing the n-th epoch of any dataset refuses a rank that alone looks at the validation set.
- Comparing only when a loop begins misses plain loaders with workers, which run no code of eshuf in the rank's process.
- torchrun keeps its store through a restart, so the resumed run's first epoch met the first run's. `TORCHELASTIC_RESTART_COUNT`
  differs between machines, and so cannot name the run. Not comparing after a restart would let a wrong seed pass at the second try.

**Test.** `tests/trainers/test_ranks_agree.py`.
