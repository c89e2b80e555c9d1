# A job that gave way twice kept its segments, and waited for their space

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** On tight disks, a job gave way twice while a worker was off. The segments of its second try stayed, and
the job waited for room until the cluster was restarted.

**Cause.** The healer had tidied during that try, rightly spared those segments, and noted that there was nothing more to
delete until the blobs changed. Giving way changes no blob.

**Fix.** That note also ends when the job gives way.

**Test.** `test_a_job_keeps_no_segments_however_often_it_stands_aside`.

**Cost.** None.
