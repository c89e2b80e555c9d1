# Ranks that differed got no error

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Ranks lost up to half of the records if they differed after one agreed loop, resumed a stateful loader's workers at
different steps, read two versions of a dataset or different copies at different paths, or ran under MPI. `tail` was not compared.

**Cause.** A rank never compared an answer that it had given before, and only with ranks that knew the dataset by the same size or path.
Workers had no way to the store, and MPI's group has none.

**Fix.** The n-th loop must be the same on all ranks, whatever it reads. Workers ask their rank's process. Under MPI, `rank` and
`ranks` must be given, as without a group. See [the design](../../a-trainers-place.md).

**Test.** `test_ranks_compare_every_loop` and those around it. The one for MPI uses a stand-in for the group, since PyTorch's wheels lack MPI.

**Cost.** Ranks may no longer read two datasets in different orders, or two batches alone, without `rank=0, ranks=1`. By the second batch,
that looks exactly like two different copies. Each loop takes about four calls to the store.

## Which of those programs can work again

**A few batches alone: yes.** A rank that has left a loop early, and has begun the one that the others are in, has shown that it only previewed. It now says so in the
store, and the others skip that turn. If they reach their second batch first, the preview is refused as before, but a step that waits for all ranks rules that out.
`test_one_rank_may_look_at_other_data_or_read_another_epoch_whole` takes two batches again.

**Two datasets in different orders: no.** Let rank 0 be at its second batch of one folder, and rank 1 at its second of another, with neither having opened the other's. They may swap later, or have
different copies. The calls are the same, and the manual promises the second an error by now. A rule that forgave ranks that happen to take turns would pass the old
test and no real program.

## Threads

A reading of the code (by a model) showed that loops in threads were never compared if their epochs differed in length. The rule above cannot apply, since two prefetching threads
race. But such a run has opened both epochs, or is about to. So a thread now raises an error if its process has not opened, within 10 s, an epoch that another rank's thread
reads. Datasets inside a wrapper are checked in the same way. Ranks that have opened both epochs, and each read another, still make the calls of racing threads.

The tests are `test_threads_that_read_copies_of_different_sizes_are_refused` and those around it.

## A preview of the training epoch

An independent tester (a model) had one rank preview the epoch that all then trained on. The others' loop was compared with the preview, and the next epoch was refused. A rule that
forgave this was taken back: another tester showed that it also forgave a rank that began its epoch again in mid-training, and repeated records in silence. Such a preview needs
`rank=0, ranks=1`. The test is `test_a_rank_that_alone_begins_its_epoch_again_is_refused_at_the_next`.
