# Healing all but stopped with many kept epochs or datasets

**Found by** an independent audit (by a model).

**How it showed.** With 40,000 kept epochs, or an epoch of 3,000 datasets, a lost worker's copies hardly came back.

**Cause.** The cache of documents was scanned at each insertion, and a rebuild surveyed each dataset in turn.

**Fix.** [good-copies.md](good-copies.md) has it, with its measurements.

**Test.** None, since no test asserts a speed. The audit's reproduction passed on a very busy machine: 13.5 ms of the
coordinators' CPU for each repaired epoch with 2,500 kept, and 12.3 ms with 40,000. They repaired 921 epochs in 36 s, and
1,105 in 40 s. The healer's listings of datasets and jobs are read in pages, each with a time limit of its own.
