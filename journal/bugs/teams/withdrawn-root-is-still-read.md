# Repairs and loads went on reading a withdrawn root

Severity: leak. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** Workers opened hundreds of objects after the withdrawal was confirmed, and a job committed from them.
A load of one long object ran to its end and was confirmed.

**Cause.** A pass took the roots once, a worker checked them only as a unit began, and the seal did not check at all.

**Fix.** A pass asks for the roots before each stretch. A worker that reads for a team asks a coordinator twice a
second, for loads and repairs alike. If a root is gone it interrupts the read, even within a store's retries, and checks
the unit against the remaining roots. The seal checks all files that workers read.

**Test.** The three tests of withdrawn roots in `tests/s3/test_s3_sources.py`.

**Cost.** Two small requests a second from each such worker for each team, which a coordinator answers together. A unit
begins again if any of its team's roots is withdrawn, and ends after two minutes without a coordinator.

**What was considered.** The client could have carried renewed roots to the workers. That takes up to two minutes, and
repairs would have needed a second way.
