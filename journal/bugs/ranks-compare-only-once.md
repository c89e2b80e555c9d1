# Ranks that differed got no error

**Found by** an independent tester (a model).

**How it showed.** Ranks lost up to half of the records if they differed after one agreed loop, resumed a stateful loader's workers at
different steps, read two versions of a dataset or different copies at different paths, or ran under MPI. `tail` was not compared.

**Cause.** A rank never compared an answer that it had given before, and only with ranks that knew the dataset by the same size or path.
Workers had no way to the store, and MPI's group has none.

**Fix.** The n-th loop must be the same on all ranks, whatever it reads. Workers ask their rank's process. Under MPI, `rank` and
`ranks` must be given, as without a group. See [the design](../a-trainers-place.md).

**Test.** `test_ranks_compare_every_loop` and those around it. The one for MPI uses a stand-in for the group, since PyTorch's wheels lack MPI.

**Cost.** Ranks may no longer read two datasets in different orders, or two batches alone, without `rank=0, ranks=1`. By the second batch,
that looks exactly like two different copies. Each loop takes about four calls to the store.
