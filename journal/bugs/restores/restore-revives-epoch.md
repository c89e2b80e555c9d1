# A restore brought back a removed epoch, and its signed addresses

Severity: leak. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A job was removed after a backup. The restore listed it again, a read shuffled it again, and its
owner's signed addresses worked.

**Cause.** Only etcd knew of the removal, and to a restored cluster a removed epoch looks like one whose copies are lost.

**Fix.** Every worker keeps the ids of all finished owners in the file `finished`. `rm` tells the workers before it
answers, and the janitor tells them of every other end within 5 s. Before a restore ends, it asks most machines which of
its live owners are finished, and removes those jobs. The janitor asks each worker that comes later. Only jobs are removed
this way, since they can be made again, and only on the word of a file whose checksum is right.

**Not taken.** A mark for each removed job in the list of revocations would grow with every epoch, in etcd too. Ids are
given out in order, so ranges of finished ids are hardly more than the owners that still live.

**Test.** `test_a_restore_brings_back_no_removed_job` and the two after it in `tests/operating/test_revoking.py`, and
`test_a_removal_tells_the_workers_before_it_answers`.

**Cost.** `rm` waits for each worker to sync a small file, for at most 1 s. A restore of jobs waits for most machines, also
if the cluster has no teams.

**Later.** While a restore was unfinished, teams could still see and read the removed jobs, or got 401 and 404 for what had not yet arrived. Now
their tokens get a 503 until it has ended, at one more read of etcd for each check of a token. And `cancel` tells the workers before it answers, as
`rm` does, since a job that was cancelled in the last 5 s ran again.

**Limits.** A job that expired or failed in the last 5 s before the metadata was lost comes back. So does the record of a job that had already
failed at the backup.
