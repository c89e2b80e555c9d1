# Borrowed dictionaries starved trainers

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model), in the fix of [full-worker-many-dictionaries](full-worker-many-dictionaries.md).

**How it showed.** The disks of three workers of 64 MB were full, and an epoch had 200 compressed datasets. None of 16 Python readers
got a record within its patience of 60 s.

**Causes.** For each borrowed dictionary, the coordinator read the job's whole record from etcd, which was most of the work. And a
worker sent nothing until it had borrowed all dictionaries for 160 kB of records. Python left it after 2 s of silence, and asked
again from the beginning.

**Fix.** Dictionaries never change, so the coordinator keeps the job's record for 30 s for this purpose. Pieces
that must borrow begin at 1 KiB, and their size aims at 0.2 s each. The 16 readers now get their 8 MB each in under 20 s.

**Test.** `Reading.AFullWorkerThatBorrowsDictionariesNeverFallsSilent`, which fails without either change.

**Cost.** A coordinator holds on to the documents of up to 32 epochs. Small pieces
borrow more often. Nothing changes while a worker lacks no dictionary.

**What failed.** Small pieces alone left the readers too slow, and only a profile showed the reads of etcd. Doubling a piece whenever
it had borrowed little let a lucky one be followed by seconds of silence.

At first only the dictionaries of datasets were spared the record. A tester (a model) showed that small pieces then made epochs with
dictionaries of their own 12 to 40 times slower.

**Left.** A piece's size is a guess. The test first made each borrowing take 0.3 s, and one unlucky piece in about seventy then passed
the 2 s. Python would ask again, and wait longer. The test now has half that delay.
