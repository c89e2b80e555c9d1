# One folder that hung stopped the work in its neighbours

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Jobs or exports waited in three places under one folder that hung. Loads, jobs and exports in sound
folders of that mount were then refused, for all teams: "its file system still does not answer".

**Cause.** Each call that hangs keeps a thread, so after three of them a process refused the whole mount. They could all be
in one folder, or even on one file. Also, a call on a folder itself, such as a listing, counted as one in its parent.

**Fix.** Folders are counted, not calls, and only the deepest folder that holds all silent ones is refused. Each further
call that hangs widens it by at least one level, so the threads stay few.

**Test.** `test_a_folder_that_hangs_stops_nothing_beside_it`, and the watchdog's unit test.

**Cost.** A mount that hangs as a whole may keep one more thread for each level of its folders, and take 5 s to find each.

**Then.** Three silent folders far apart still closed all under their common parent, since three were taken for proof that the mount hangs.
Now the process asks the file system itself, with `statfs`, and closes the parent only while that hangs too. Otherwise it leaves one
folder behind for each 10 MiB of its memory, and at most 64. `test_three_folders_that_hang_stop_nothing_beside_them` and
`test_a_worker_leaves_only_a_few_calls_behind` show both sides. Each further folder costs a task 5 s to find.

gcsfuse answers `statfs` with constants, so a bucket that hung passed for three bad folders. The probe now also looks up a random name, which
no cache of names has. That was tested with an imitation, and not with gcsfuse.

A write that hung in the middle of an export kept that worker's turn for exports for two minutes. Giving it up sooner would make slow
storage start shards again without end. So a shard that gets no further for 5 s gives up only its turn, and goes on.
`test_an_export_whose_writes_hang_delays_no_other` shows it. A worker may then write up to four more shards at once.

**Limits.** Each hanging call keeps a thread, so some bound must stay. Past it, the common parent is still closed. A worker of 64 MB bears five
silent folders and two hanging exports. Making the calls in child processes, which can often be killed, was not tried.
