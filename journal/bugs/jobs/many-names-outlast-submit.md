# A job that named 2,000 datasets could not be submitted on a busy machine

Severity: failure. Fixed in 0.3.0.

**Found by** a developer (a model), when the test of such a job failed beside other heavy work.

**How it showed.** `submit` with 2,000 names ended with "no answer in 15.0 s". A pattern for the same datasets worked.

**Cause.** Each name took two reads of etcd, and since the fix for flipped bits each read goes to two members.

**Fix.** Over 100 names are looked up in one listing, as patterns are.

**Test.** `JobRequest.ManyNamesAreNotReadOneByOne`, which counts reads.

**Cost.** Such a request lists all datasets of the cluster.
