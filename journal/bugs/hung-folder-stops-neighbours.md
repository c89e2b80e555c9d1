# One folder that hung stopped the work in its neighbours

**Found by** an independent tester (a model).

**How it showed.** Jobs or exports waited in three places under one folder that hung. Loads, jobs and exports in sound
folders of that mount were then refused, for all teams: "its file system still does not answer".

**Cause.** Each call that hangs keeps a thread, so after three of them a process refused the whole mount. They could all be
in one folder, or even on one file. Also, a call on a folder itself, such as a listing, counted as one in its parent.

**Fix.** Folders are counted, not calls, and only the deepest folder that holds all silent ones is refused. Each further
call that hangs widens it by at least one level, so the threads stay few.

**Test.** `test_a_folder_that_hangs_stops_nothing_beside_it`, and the watchdog's unit test.

**Cost.** A mount that hangs as a whole may keep one more thread for each level of its folders, and take 5 s to find each.

**Left.** Three silent folders far apart still close all that lies under their common parent. A write that begins to hang
in the middle of an export keeps that worker's turn for exports until it is left behind, after two minutes.
`test_three_folders_that_hang_stop_nothing_beside_them` shows the former, and
`test_an_export_whose_writes_hang_delays_no_other` the latter. Both are expected to fail.
